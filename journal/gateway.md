# The gateway

## The problem

A gateway faces the internet and acts for many users. A mount's key may act as any user, so a gateway built like a mount would make one bug in an HTTP parser worth the whole cluster.

## Whose rights

| option | verdict |
|---|---|
| A key that may act as anybody, as a worker's does | Refused. |
| The gateway holds a certificate for each user | It would keep state, and a certificate gives jobs and keys too. |
| **It shows the coordinator the caller's token with each request** | Chosen. The gateway's own key gives nothing, and revoking a token needs no word to any gateway. |

The namenodes do not trust the gateway to keep a token within its scope. They pass all that it sends through an allowlist, so a new request or operation is refused until somebody adds it.
One cost is that gateways read only from the coordinator. Another is that version 4 signatures need the secret at the gateway, so its file together with an access key is as good as that key.

## Links that lead out

A gateway could look for symbolic links first, but one may be made between the look and the read. So each step begins with `Confine`, and the namespace itself refuses to leave the bucket or the shared folder.
It costs no round trip, and is part of the transaction.

## Objects as files

- **The ETag is in the file's note**, which a listing brings anyway. It names the transaction that wrote it, and is ignored after any later write. So `If-Match` cannot pass over a mount's write.
  Backups do not keep notes, so a restored object has a new ETag. Headers such as `Content-Type` are in an attribute, which they do keep.
- **A condition is an operation of the commit**, `ExpectVersion`. The body goes to datanodes first, and nothing names it until then.
- **An overwrite keeps the file**, with its owner, mode and other names, as `cp` does. From 0.9.0 [it leaves other names alone](gateway-rules.md#keys).
- **A folder that a PUT made on its way is marked, and goes with its last key.** Otherwise clients find keys that they never made. Removing every empty folder would remove those of people who use a mount.

## Listings

S3 orders whole keys, so `a-1` comes before `a/b`. The walk keeps a heap of folders, and lists those at its front in one request. With a fixed breadth it fetched many names that the page never showed.
The breadth now follows the sizes of the folders met so far.

## What `s3s` leaves to us

| in 0.14 it | so the gateway |
|---|---|
| holds each chunk of a body whole, and a client may send an object as one | cuts unsigned chunks before it, and bounds signed ones |
| accepts `x-amz-` headers that a presigned URL did not sign, such as a copy's source | refuses them |
| accepts version 2 signatures in headers however old they are | refuses those altogether |
| buffers an upload by form | refuses it first |
| checks no checksum of a body | checks them all |

Its MD5 ran at 0.44 GB/s, and bounded one stream's PUT. AWS-LC's, which TLS links already, runs at 0.56.

## Large objects in parts

Amazon's clients fetch a large object in ranges of 8 MiB. Each took seven requests to the coordinator: a query, a transaction's start and end, and four windows that began slowly. One query now locates such a range, if the shared read-ahead has room for it.
Other downloads use windows of 4 MiB in place of 2, and one whose end is stated starts with all of them.

| core-seconds a GB, medians of three alternate runs of development builds | coordinator | gateway | datanodes |
|---|---|---|---|
| ranges of 8 MiB, before | 0.22 | 0.83 | 0.64 |
| after | 0.10 | 0.75 | 0.73 |
| whole objects, before | 0.14 | 0.78 | 0.65 |
| after | 0.12 | 0.72 | 0.68 |

So the coordinator's share of ranged reads halved, and the larger windows gain hardly more than the noise.

What is left of a GET is the kernel's copying: 85% of the gateway's time is system time. A PUT takes about 8 core-seconds a GB. Three datanodes take 1.3 each, nearly all of it in the kernel, from the socket to tmpfs. The gateway takes 3.5, of which MD5 is 1.4 and its four sockets 1.5.
MinIO is one process, and so sends nothing. Clients check the MD5, so it cannot be left out. A cache of small objects would save one of a GET's three round trips, but only for keys that are read again, as the benchmark's are. We did not build it.

## Memory

With its parts on the heap, a PUT and a GET of 2 GiB peaked at 69 MiB. With the workers' shared pool of buffers they peak at 51.

The test of that bound failed on a busy machine, at 65 MiB. With one datanode paused for a second, a PUT of 256 MiB reaches 63 to 66 MiB within its first 96, and then stays there. Unhindered it takes 31.
We blamed the parts that a lagging third copy keeps, and bounded those for each stream in `9a6ddf39`. That changed nothing, and nor did two copies in place of three, so it was taken out.
We next suspected parts in the slow connection's queue, and raised the test's limit to 96 MiB for a while.

The cause was simpler. The test's cluster has blocks of 1 MiB, which are sent whole and not streamed, so they filled the other budget: 48 MiB for whole blocks. With blocks of 64 MiB it was worse, which no test had shown.
A gateway now has 24 MiB for whole blocks and 8 parts for lagging copies, and [leaves a slow copy behind](slow-datanodes.md#writes). The test's limit is 64 MiB again.

| a PUT of 256 MiB beside a paused or slow datanode, peak MiB | before | now |
|---|---|---|
| 1 MiB blocks | 65 | 37 to 38 |
| 64 MiB blocks | 113 and 208 | 35 |

## Surprises

- samtools 1.16 looks for `ETag` spelled just so. Without it, an upload is never completed, and samtools exits with 0. The gateway respells that header.
- conda-forge's `httpfs` for DuckDB lacks DuckDB's signature, so the tests start DuckDB with `-unsigned`.
- Removing an upload's folder as a tree gives its quota back only once the tree has been reclaimed.

## Not done

The simulator has no gateways. Tokens are tested against real namenodes, and conditions against real mounts, jobs and killed nodes.
[The benchmarks](../docs/benchmarks.md#the-gateway-beside-minio-and-seaweedfs) have its speed and Ceph's tests.
