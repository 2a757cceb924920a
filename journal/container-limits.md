# A container's limits

**Problem.** With a CPU quota of 8% and 30,000 inserts a second, 0.6.0 was throttled in 98% of the periods and reported a `loop_busy_ratio` of 0.09 to 0.12 (model-run). Its default
`--memory-limit` was 2 GiB also in a container of 1 GiB.

| Question | Choice |
|---|---|
| Which usage counts against the quota? | The process's CPU time, and the share of throttled periods. Version 1 keeps a group's usage in another hierarchy, which need not have the same groups. `nr_throttled` exists in both versions, and covers other processes of the group |
| Throttled periods per active period, or per elapsed time? | Per elapsed time. `nr_periods` does not advance while a group is idle, so one burst would read as saturation |
| Does a large container raise the default memory limit? | No. Several nodes may share a control group, as under `rpstore local`, and each would take most of it |
| How much of a small one? | Three quarters. The page cache and socket buffers are charged too. The share is a guess |
| Where are the groups mounted? | Only `/sys/fs/cgroup` is read, as systemd, Docker and Kubernetes mount it. That needs no parser for `mountinfo` |

The tests use files in a temporary directory. A node was not run under a real quota.
