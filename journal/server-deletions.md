# Deleting wire version 1 and the address space holder

## Problem

Each of these served a narrow case and constrained every later change. Hash slots make an old client dangerous: it accepts the first
reply for an interval, so it would return a fraction of a spread range as complete.

## One wire version

| Option | Verdict |
|---|---|
| Negotiate 2 and 3, and refuse only the scans of spread ranges | Rejected. Credits, `retry_after` and slots would each need a second path, and an old node would follow a log that it cannot apply |
| A new preamble | Rejected. An old client then reports "the peer is not an rpstore server" |
| **Version 3 only; the refusal is a goodbye in the caller's version** | An old client prints the reason, and knows that its write was not stored |

The cost is that this upgrade needs a stop of the whole cluster, and of its clients. The frame header, the hello and the goodbye are now
fixed across versions, so later releases can refuse each other as clearly.

## The `rpstore-memory` child process

Linux frees a killed process's memory before it closes its sockets, at about 250 ms per GiB. A child made by a raw `clone(CLONE_VM)` held
the address space, so that peers saw the reset at once. It shared `errno` with its parent, could not run under ThreadSanitizer, and
doubled the node's memory in `ps`. It did nothing for a power loss, a pause, a partition or an out-of-memory kill.

The cost of deleting it, from [the measurement that introduced it](failover.md#at-70-of-the-full-load) and not repeated: after SIGKILL of a
large process the longest write takes 286 and 264 ms instead of 104 and 146. That is the election timeout, which every other failure
already costs.
