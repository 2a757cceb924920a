# Libraries

## Problem

`make` must work on a fresh Debian 12 with nothing vendored, and the node must run inside a
deterministic simulator. So every library is a Debian package, and no library that owns threads,
sockets or clocks may sit above `Runtime`.

## Choices

The alternatives were judged by these two rules and were not benchmarked, unless a figure is given.

| Need | Chosen | Rejected, and why |
|---|---|---|
| Event loop, timers, resolver, signals | Boost.Asio | io_uring gained nothing on loopback in prototype experiments before the first commit. Seastar is not packaged |
| Calls | Own framing, protobuf-lite bodies | gRPC owns its threads and sockets, and the client must know whether a failed call reached a handler |
| Consensus | Own Raft | libraft 0.15 blocks on term and vote writes, and lacks the [verified quorum](verified-quorum.md) |
| Storage | Own blocks, with LZ4 and zstd | RocksDB cost 343 ns of server CPU per scanned record against 59, in the same prototypes |
| TLS and certificates | OpenSSL 3 | Running the `openssl` program for `rpstore cert`: a run-time dependency with poor errors |
| HTTP | Boost.Beast | A second event loop library |
| Checksums | xxHash (XXH3) | CRC-32C has only 32 bits |
| Containers, callbacks, time zones | Abseil | `std::function` cannot own move-only state |
| The rest | spdlog, fmt, CLI11, toml++, nlohmann-json, libcsv, prometheus-cpp, tl::expected | |

## What we ran into

- Asio's readiness wait costs an `epoll_ctl` per message: see [transport.md](transport.md).
- Asio cannot cancel a timer whose handler is already queued, so our handlers hold weak references.
  It does not set close-on-exec on sockets.
- In TLS 1.3 a client finishes its handshake before the server has checked its certificate. A
  rejection arrives as an alert on the first read, and must still be reported as "certainly not
  stored".
- Debian's `absl::string_view` is not `std::string_view`.
- Debian's static protobuf, Abseil and zstd are not position-independent, so we link the shared ones.

The real and the simulated runtime pass one set of contract tests (`tests/unit/runtime`), which keeps
the simulator's model of these libraries from drifting.
