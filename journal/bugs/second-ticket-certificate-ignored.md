# The second certificate in a ticket key file was ignored

**Found by** a model tester (`second_ticket_certificate_ignored`). After `cat old.crt new.crt`, every ticket of the new key was refused.

**Cause.** Every certificate after the first block was taken for an issuer.

**Fix.** A certificate is left out only if its subject is the issuer of another in the file.

**Regression.** A model tester showed that a chain without its intermediate then made the root a ticket key. That file looks like a rotation
to a self-signed key, so the splitter now refuses it with both remedies.

**Test.** `certificates_pkcs1_keys_and_concatenated_keys_are_accepted`. Its "chain" was one certificate twice, and is now a real one.

**Cost.** Such an incomplete chain must lose its root before the upgrade.
