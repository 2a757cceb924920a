# Stalls that all nodes share

## Problem

On 408 servers with TLS, the slow scans of quiet dispatchers had asked every replica of a group. They were not spread over time: two seconds of each steady window held almost half of the scans
of up to 10,000 records that took over 50 ms (125 of 284 with `depots`, 288 of 620 with `any-route`). Those scans read unrelated routes, and in one such second 152 nodes logged congestion.
A hedge hides a stall only if the other replicas do not stall too. All measurements here are model-run.

| Scan p99 of the ten or nine quiet dispatchers, ms | `depots` | `any-route` |
|---|---|---|
| The whole window | 40 / 52 / 72 / 93 | 57 / 68 / 88 / 116 |
| Without those two seconds | 33 / 42 / 58 / 64 | 41 / 51 / 76 / 90 |

## Cause

The seconds were 10 s apart, at a multiple of 10 s from the start of the server processes, and 63 to 76 s after the start of the traffic. That is the transport's sweep, which closed every connection that had been unused for 60 s.
In a cold start, each server forwards requests to most others, and then no longer needs those connections. With `any-route`, the median server lost 306 sockets in the first sweep and 186 in the second.
With `depots`, the counts show no net loss, since the stall made leaders recruit relays, which opened connections; there the cause is inferred from the time alone.

A close costs each side packets and a TLS shutdown, and uses a network path that has been silent for a minute. The fleet model charges nothing for it, and 24 servers have too few connections, so neither had shown it.

## Options

| Option | Outcome |
|---|---|
| **A transport closes one idle connection every 250 ms** | Chosen. Clients, whose connections expire after 10 minutes, need it too. The others stay usable meanwhile, and the limit on connections still holds |
| A random phase for the sweep | Not built. Each node would still stall for as long, alone |
| A longer idle timeout | Not built. It would only move the stall out of the benchmark's window |
