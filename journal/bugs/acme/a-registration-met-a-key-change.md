# A registration met a key change

**Fixed.** A key registered while another account was changing to it. If the change entered the log during the registration's round, the answer was 201 with the other account's URL.
It is now 200, as for any key that has an account (RFC 8555, section 7.3.1): `TestARegistrationThatAKeyChangeOvertakesCreatesNothing`.

If the registration came first, and the key then updated its contacts, those became the changed account's. An update now counts only for the account at whose URL it was signed: `TestContactsOfAKeysOwnAccountDoNotFollowItToAnother`.
The key's own account is still gone once the change is in the log. For endorsers to refuse a registered key would let a liar stop any change, by registering its new key.
