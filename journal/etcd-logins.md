# Logins to etcd

**Problem.** Fifty splitters with a password lost a one-core etcd member for good after it had paused for 3 s. Each timeout dropped the
token, so each retry was a login. A login costs etcd a bcrypt check of about 60 ms, which it does not cancel when the client gives up after 2 s.
Once the concurrent checks need over 2 s, none succeeds, and they accumulate.

The token was dropped for a reason: a restored member does not reject an earlier token, but waits for its Raft index ([etcd-token-after-restore.md](bugs/etcd-token-after-restore.md)).

| Option | Outcome |
|---|---|
| Keep the token through timeouts | Not built. It brings back the hang after a restore. |
| Only back off between logins | Not built. By arithmetic: 100 logins are 6 s of work, and none succeeds until the jitter spreads them over more than that, which takes four doublings and about 30 s. Every attempt before is wasted. |
| **Log in only after a rejection, and never abandon a login** | Chosen. 25 s after the pause, 0 of 50 splitters lacked the store; a unit test counts no login at all after a pause. |

After a failure the token is *suspect*. The next request goes without a token, which costs no hash. If the member rejects that, it works, and the suspect token gets one more try; only if that
times out too is the token the cause. The same request without a token simply succeeds while authentication is off, so `user` can be deployed before `auth enable`.

When etcd restarts, all tokens end and all processes log in at once. Each login runs on a thread of its own for up to 30 s, and requests wait for it for their usual 2 s, so no hash is wasted and at
most one login per connection is outstanding. Logins that do not help (a wrong password, a missing permission) back off from 1 s to 15 s; before, each poll made one.

Each login reads the password file, and each failed connection reloads the TLS files. One existing test relied on the password being read once: it left a wrong password in the file and then expected
a renewal to work. It now restores the file first; its assertions are unchanged.

**Cost.** One more round trip before a login, and a restored member takes two timeouts to notice, where it took one.
