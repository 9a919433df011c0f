# The dashboard, metrics and the Python package

Only the chosen option was built in each case, so the comparisons are reasoned, not measured. The figures come from a 32-core
virtual machine that was also compiling and testing (load about 100).

## How a browser proves who it is

Everyone in the cluster has a certificate from a private authority. A browser has none, and trusts no such authority.

| option | against it |
|---|---|
| client certificates in the browser | 600 users each import a key and an authority, and every node's certificate has one name, which resolves nowhere |
| passwords | a second set of credentials, to store, replicate and reset |
| a token that a node issues | needs a secret shared by the servers or a table of sessions, and a call that fails just when the cluster is in trouble |
| only a local program that holds the user's key | no history from before it started, and `status` has no address to give |
| **a pass: the user's certificate and an expiry, signed with the user's key** | a link of 500 characters, which cannot be withdrawn |

A pass is made offline and checked by any node with no state. Certificates cannot be withdrawn either, and a pass opens only pages that read.
It travels in the link's fragment and then in a header. A cookie would be sent to every port of 127.0.0.1, other users' servers included.
`status --json` gives the address without a pass, because its output gets pasted into reports.

A pass proves who, but encrypts nothing. So it counts only from the node's own machine or through `pactfs dashboard`'s tunnel. The tunnel
uses its owner's certificate, yet anyone on that laptop or login node can connect to it; it therefore names a protocol of its own in
the handshake, and the node then ignores the certificate. A test enters the tunnel without a pass. The refusal of plain text from another
machine is tested only above the socket.

A wrong guess: we checked passes as P-256, taking that for rcgen's default. It was P-384, and the first night's pictures all showed the
locked page. Keys are Ed25519 now, which brought the next surprise: rcgen writes them as PKCS#8 version 2, and Python's OpenSSL refused them.
`pactfs user pem` converts. Prometheus 2.42, configured as in docs/operating/monitoring.md, then scraped all 13 nodes, and `promtool` found no fault.

## Who serves it, and where

Schedulers do. A page served by the coordinator would die, with its history, at the very failover that it should show; and it would
encode timelines on the threads that commit. A scheduler already has the rights to read jobs, and a standby. The price: no scheduler, no
dashboard; a restart forgets the history; and the dashboard must itself hide one user's errors from another, which a browser test checks.

HTTP shares each node's port, told apart by the first byte and by ALPN. A second port would have changed every roster, and the ports of every
local cluster. We need one GET with no body, so `httparse` and a hundred lines stand in for a web framework. The page has no libraries and no build.
There is no registry of metrics, which would be process-wide state under the simulator: a scrape asks the node's own structures.

## What it costs

A commit reads the clock twice and adds to a histogram under a lock, outside the sequencer. Each scheduler asks for the status twice a second.
All else is asked for only while someone watches, once for all viewers. Before (008064f) and after, interleaved:

| | before | after |
|---|---|---|
| `pactfs stat /` in a transaction, median of 500: CPU ms, page faults | 3.96, 261 | 3.78, 266 |
| idle datanode: MiB, threads (after: once scraped 50 times) | 12.1, 6 | 13.5, 6 |
| idle worker, likewise | 12.8, 5 | 13.8, 5 |
| `bench meta --scale 0.3`, four runs: thousands of creates a second | 12.2, 10.4, 13.3, 11.2 | 13.6, 12.8, 13.6, 11.1 |
| thousands of renames a second | 17.1, 10.7, 11.5, 7.2 | 11.2, 8.3, 9.6, 12.3 |

The last two rows are too noisy to show a small cost; repeat them on a quiet machine. Nights were not compared.

## What a troubled night looked like

In docs/dashboard.png (87fecd9, on a busy machine) the worst latency after submission comes from the *paused* name-replica, which everyone waits for until it is evicted.
The killed coordinator empties one sample of the commit rate. It leaves no spike in latency, but only because that is measured at the
coordinator. An earlier picture showed a dead datanode beside "0 blocks short of copies", since none counted until the grace had passed. Now they do.

## Python

The Rust half is blocking calls and nothing else; files, retries and fsspec are Python, where users can read them. It is a workspace of its own,
so that building pactfs needs no Python, and so that a panic becomes an exception.

- **A file that is only written is one step, made at `close`.** Opening a transaction and writing into it would be simpler, but it reads the
  name at `open`, so two appenders that create one log would conflict after hours of work. One step is run again by the coordinator.
- **fsspec's defaults were not safe to inherit.** Its transaction commits files one by one, so ours is a real one. Its `exists` answers no to
  any error, so a script that skips finished work would take an outage for missing output.
- **`close` does not mean "whole".** We first discarded a file only in our own `__exit__`. But `fsspec.open`, pandas and `TextIOWrapper`
  call plain `close` on the way out of a failed block, and so published half a file. Patching fsspec's `OpenFile` would have mended one
  caller of several. Instead the raw file, beneath them all, asks whether a new exception is being handled. Discarding silently would let
  a deliberate `close` in an `except` block lose data, and an error of our own would hide the real one, so it raises the same one again.
  The garbage collector was a second way in: an abandoned `ParquetWriter` writes its footer in `__del__`, and half a table looked whole.
  The price is that `open(path, "w").write(text)` saves nothing, and warns. fsspec's own `open(compression=)` relies on that, so we replace it.
- **`transaction()` is refused in a joined process**, as `run` inside `run` is: a participant cannot undo its block.
- **A fork** copies no threads. Handles remember their process, and in a child they raise and are leaked. Dropping them could take a lock that
  nobody will release.
- **pyarrow does not consult fsspec for an unknown scheme.** It needs `fsspec+pactfs://` or `filesystem=`; pandas takes `pactfs://`.
  Arrow's registry of schemes is not exposed to Python, and we chose not to patch pyarrow's private functions at import. Trying every
  pairing showed that `fsspec+pactfs://` *with* `filesystem=` wrote to a folder named `/fsspec+pactfs:`; both schemes are now ours.

One 128 MiB file, in 1 MiB calls, development builds, one run: 284 MiB/s written and 180 read; 280 read in one call. Buffered reads fetch a
buffer at a time and nothing ahead, which is the first thing to improve.
