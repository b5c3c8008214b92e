# A version 1 client certificate was refused

Found by a model tester (`etcd_v1_client_certificate_refused`). `openssl x509 -req` without extensions writes X.509 version 1, which etcd accepts.

**Cause.** rustls parses only version 3, and its error came from the comparison with the key.

**Fix.** A first version only named the file and the remedy. A key provider now hides the public key from rustls, which then does not parse its own certificate.
That turns off its check that the two files match, so the store looks for the key's DER encoding in the certificate. The server's certificate is verified as before.

**Test.** `etcd::version_1_client_certificate_is_accepted`, against etcd. It replaces the test of the error message. No cost.
