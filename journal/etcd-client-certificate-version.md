# A version 1 client certificate was reported as a bad key

Found by a model tester (`etcd_v1_client_certificate_refused`). `openssl x509 -req` without extensions writes X.509 version 1, which etcd accepts.

**Cause.** rustls parses only version 3, and its error came from the comparison with the key.

**Fix.** The certificate is parsed first, and the error names its file and the remedy. Accepting it would need a key provider that hides the public key from rustls, which also turns off the check that the two files match.

**Test.** `config::version_1_client_certificate_is_named_in_the_error`. No cost.
