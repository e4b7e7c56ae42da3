# A command gave up on the slow refresh of a refused ID token

Found by a model that repeated the test suite on a busy machine.

`TestStaffDevicesAndWithdrawnProviderKey` failed once with `UNAUTHENTICATED`. With a provider that takes 3 s for a refresh, it failed with the same error.
`ReadIDToken` waits only 2 s for a refresh while the saved token has not expired. It applied that rule to a token that a controller had just refused.

Callers with a refused token now wait until 15 s after the refusal, which is the timeout of a request to the provider.
`TestRefusedIDTokenWaitsForSlowRefresh` fails without the fix. The cost: while the provider is silent, a refusal delays a caller by up to 15 s, at most once a minute.
