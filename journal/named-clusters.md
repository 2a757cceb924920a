# Seeds that name their cluster

## Problem

Three bugs had one cause: addresses do not identify a cluster. A client could bind to [another cluster](bugs/released-address-binds-foreign-cluster.md), or
[refuse its own](bugs/moved-seed-blocks-new-clients.md), and `init` could [create a second one](bugs/k9-second-init-on-wiped-seeds.md). Each has two runs with
equal messages and opposite right answers. `--cluster-id` excluded all three, but it was a second setting that nobody had to copy, and nodes had none.

## Options

| Option | Objection |
|---|---|
| Require the id | Every existing client breaks, and the first `init` has none |
| Let the operator choose a name | A repeated `init` creates a second cluster of that name, which clients accept |
| Always require two answers without an id | A client with two seeds cannot start with one node down, and a forced recovery may have one seed left |
| **Put the id into the seed list, and print only that form** | A configuration from before keeps the weaker rules |

## Design

One parser (`runtime/seed_list.h`) serves `--seeds`, `--join` and both libraries. `init` and `status` print the form only in a finalized cluster, since 0.6.0 cannot parse it.

- **Without an id,** two of three or more seeds must agree before a read or a write. An operator command still accepts one. Such a binding does not count for the
  same client's reads: `backup` starts with a command.
- **A node with an id in `--join`** takes part in no `init`, joins only that cluster, and does not start on another cluster's directory. The join digest omits the id, so a list with it equals one without.
- **The cluster file** is `rpstore-ID.cluster` in the working directory. A file in the home directory would protect more runs, but hide why a throwaway cluster cannot be created again.
  It stops `init` only for its own nodes. So that no spelling switches that off, names are resolved, every node that the seeds know counts, and the file also has the
  `--seeds` of the first `init`: a repeated command is recognized even if its names now resolve to other addresses.

## What failed

At first only the joining node refused a foreign cluster. That cluster still merged its probe, and listed it as a running node. Gossip now carries the required id.
Putting that id into the node's handshake would have been simpler, but clients would then take the empty node for a member, and send it their commands.

The first cluster file had one name, `rpstore.cluster`, and stopped every `init` in its directory. After staging, the `init` of production failed, and the manual's next line,
`RPSTORE_SEEDS=$(cat rpstore.cluster)`, then selected staging. Overwriting the file would have sent the scripts of staging to production. A working directory that the user
may not read, as under `sudo -u`, stopped `init` too.
