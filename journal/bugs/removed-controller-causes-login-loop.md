# A device logged in 250 times a second at a removed controller

**Found by** seed 5131059 of `TestSimulation`, one of 4,500 new ones.

**How it showed.** A partitioned controller was removed. A host learned that through one router, and logged in through another, which reached only that controller. It repeated the login after every round trip.

**Cause.** The login counted as a success, which resets the backoff. The next step found the token's signing key removed, and made a login due at once.

**Fix.** Such a token fails the login, which is then repeated with the usual backoff. It no longer replaces a valid token either.

**Test.** `TestTokenOfRemovedControllerCausesNoLoginLoop`.
