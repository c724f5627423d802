# Credentials that expire

**Summary.** A cluster's certificates used to last for ever and could not be reissued, so a leaked file gave permanent
access. Now they expire, and each process rereads its credentials file every second, so renewal needs no restart.
`catena status` names the machines whose certificates are about to expire. A client with an expired certificate stalls
until it is renewed, instead of failing its buffered writes. When we replaced the certificate authority of a running
cluster, with a rolling restart, no call failed and the longest took 1.2 s.

**Problem.** The authority's key was discarded once it had signed three certificates, which lasted until the year 4096. A leaked file was good for
ever, and nothing narrower could be issued later. Drives are bound to the cluster's number, so new credentials meant a new cluster.

## Getting new ones to a running node

| Option | Verdict |
|---|---|
| Restart it | A mount cannot be restarted under a training run |
| A signal to reload | `SIGHUP` already ends a mount, and a library has no signals of its own |
| The manager signs renewals | Puts the key on three machines, and lets whoever stole a file renew it for ever |
| Look at the file in each handshake | A hung system disk would block the threads that keep leases |
| **A thread reads the file each second** | Chosen. A half-written file, or one for another role or cluster, is logged and left aside |

Renewing every certificate under load, etcd's too, cost nothing that could be seen: see [the install](install.md).

## Knowing who is about to expire

A warning in the logs of 3,000 hosts is a warning that nobody reads. But every node asks the manager something each second, over a connection whose
certificate the manager has seen, so the status names them with no new message. That needed one thing: a connection outlives a renewal, and
went on showing the old date. Calls to a leader now replace such a connection when it is idle.

## When they do expire

TLS checks the date only in the handshake, so a thief need only stay connected. A client's control connections are therefore cut at its expiry,
and its leases go with them. Servers' are not: those that renewed months ago still hold old connections to their neighbours, and would all lose them in one second.
A client's lanes are checked before each request.

The client took any refused handshake for final, and gave `EIO`. That was right for a mistyped address, and wrong for a host with buffered writes whose
operator is a minute from fixing it. Now a refusal is final only at the start.

The first test of this found an expired client closing a file. A certificate is good to the *end* of the second that it names, and we cut at its
beginning. For that second the server accepted each connection and dropped it a millisecond later, which was time enough for a commit.

## etcd

| Option | Verdict |
|---|---|
| The cluster's own authority | etcd admits whatever its authority signed, so a host that may only mount could connect to the store |
| Passwords | A second secret, and tokens that expire in the middle of a leader's renewals |
| **An authority of its own, and the certificate's name as the user** | Chosen. `catena` may touch one prefix, and only `member` may speak Raft |

Clients can be [limited and revoked](limited-credentials.md), and servers [revoked](bugs/server-credentials-could-not-be-revoked.md). Replacing the authority was tried on a running cluster: every file at once, then a rolling
restart. No call failed, and the longest took 1.2 s.
