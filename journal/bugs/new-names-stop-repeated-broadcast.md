# New names stopped a gateway's repetition

Superseded by [one allocator for each address](../gateway-names.md).

**Found by.** A model reviewing [the signed broadcasts](broadcast-redirects-kept-address.md).

**Symptom.** Clients asked for two new names a second. A standby that had run for 19 s refused the addresses of all 20 older names.

**Cause.** The repetition advanced only after 2 s without a new name.

**Fix.** It advances whenever 2 s have passed since it last did.

**Test.** `TestNewNamesDoNotDelayRepetition`.

**Cost.** A busy gateway sends one more datagram every 2 to 4 s.
