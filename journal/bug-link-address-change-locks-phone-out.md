# A phone was locked out after a link address changed

Found by a model that tested forwarding at 82b5ee6.

**Symptom.** After the access interface of a phone or its pole returned with another MAC address, the pole dropped every request as unauthenticated.

**Cause.** Session keys cover both addresses, but both sides cached them without their own.

**Fix.** Each side stores its own address with a session, and derives the keys again if it differs. The pole replaces a session only after a valid tag.

**Tests.** `CredentialTest.PhoneKeepsItsAliasWhenThePolesLinkAddressChanges`; `tests/cases/forwarding/phone_locked_out_after_link_address_change.py` covers both sides.
