# A native cipher for TLS

Status: rejected.

## The problem

TLS takes the nodes 7 µs an order. The JDK decrypts in two passes, and the first uses 128-bit instructions, so a record of 16 KB takes twice as long to read as to write.

## In a benchmark

[`TlsCost.java`](a-native-cipher.java.txt) takes a record from an array to a socket's buffer and back. "Cold" writes 2 MB before each step. The figures are median µs to write / to read, on a busy machine.

| | 300 B, warm | 300 B, cold | 2 KB, cold | 16 KB, cold |
|---|---|---|---|---|
| The JDK, [in one array](tls-in-one-array.md) | 1.7 / 1.8 | 4.0 / 3.5 | 4.4 / 4.4 | 7.8 / 11.4 |
| Netty's BoringSSL engine | 1.3 / 1.1 | 2.9 / 2.2 | 3.2 / 2.4 | 6.1 / 4.9 |
| The JDK's engine, with only AES-GCM from AWS-LC (Amazon Corretto Crypto Provider 2.5.0) | 1.2 / 1.2 | 2.0 / 1.6 | 2.6 / 2.4 | 4.8 / 4.6 |

The last halves the cost in twenty lines, and leaves handshakes and certificates to the JDK. We expected 4 µs an order, and took it: "Encrypt the records of TLS with AWS-LC".
One of the lab's services, alone and with records of 16 KB, went from 4.35 µs a call to 4.14.

## On real nodes

At the peak, the engine then took 6.2 µs an order, against 6.5 before. That was another host and another build, so a run at 16,000 a second gave the cipher to only three of its five nodes.
The table has each node's samples in the engine, over its samples in the kernel's reads and writes of sockets.

| | Nodes |
|---|---|
| AWS-LC | 0.80, 0.86, 0.81 |
| The JDK's cipher | 0.66, 0.63 |
| In a second run: BoringSSL's whole engine | 0.96, 0.89, 0.99 |
| The JDK's engine | 0.57, 0.62 |

**So the cipher is a quarter dearer, and was reverted.** In the first run, a quarter of the other two nodes' samples in a cipher were AWS-LC's too, for a reason that was not traced. That can only hide some of the difference.
It also added 0.3 s to a node's start, and a library of 10 MB for one kind of processor.

BoringSSL is half as dear again as the JDK. It was given our arrays, which it copies once more than it would Netty's buffers, and the second run's samples include our own copies.

## The wrong guess

That 2 MB of data between two records makes the benchmark as cold as a node. It leaves the code, the branch predictors and the page tables warm. A node's records are mostly a few hundred bytes to 3 KB, and between two of them it runs
megabytes of other code. We think that the library's three native calls for each record then cost more than its faster AES saves; that was not shown. Judge anything that runs once for each record on real nodes, with both builds in one run.

A second benchmark first showed no difference at all, because BoringSSL was on its class path, and Netty had chosen it for every build.
