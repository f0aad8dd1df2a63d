# Who may use a console without a token

## Problem

With the package's defaults, the user `nobody` could not read the recordings directory, but downloaded a recording through the
loopback console.

## Options

| Option | Result |
|---|---|
| Always require a token | Breaks every local script and bookmark. |
| A Unix socket | Browsers cannot open one. |
| The peer's UID from `/proc/net/tcp` | Reading it took 20 ms on a 32-core host, for each connection. It remains for kernels without `CONFIG_INET_DIAG`. |
| The peer's UID from one exact `sock_diag` query | Chosen. The service may already use netlink. |

Group membership comes from the user database, because the kernel reports only a UID. So `usermod` takes effect without a new login.

## Pitfalls

- A client can send a command and close its socket before the query. The kernel reports such a socket with UID 0, so one without an
  inode is refused. A script must therefore wait for its response.
- Without a matching connection, the query returns a listener on the client's port. That is refused too.
