# Message counts and moves of the fleet runs of 0.8.0

From `report_fleet.py`, for [these runs](fleet-of-0.8.0.md). A frame counts as a client's until its sender's hello is accepted, so new connections between nodes appear under `client` too.

## `depots`

| From second (metrics: the mean server, per second) | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 | 60 | 65 | 70 | 75 | 80 | 85 | 90 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| insert p50 / p99 | 763 / failed | 145 / failed | 38 / failed | 31 / 307 | 31 / 267 | 30 / 150 | 29 / 136 | 30 / 198 | 30 / 114 | 30 / 94 | 29 / 99 | 29 / 95 | 30 / 103 | 30 / 114 | 29 / 94 | 31 / 156 | 32 / 126 | 33 / 119 | 33 / 123 |
| failed: insert | 55,233 | 21,940 | 20,324 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| failed: insert_outcome_unknown | 27,612 | 1,639 | 32 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| failed: insert_overloaded | 25,487 | 19,917 | 20,288 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| failed: insert_unavailable | 2,134 | 384 | 4 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| server busy_percent: median / maximum | 74 / 99 | 93 / 103 | 65 / 101 | 55 / 101 | 52 / 102 | 51 / 95 | 50 / 86 | 51 / 87 | 50 / 84 | 50 / 88 | 49 / 82 | 48 / 79 | 48 / 97 | 48 / 85 | 48 / 78 | 48 / 87 | 51 / 85 | 50 / 82 | 50 / 86 |
| server steal_percent: median / maximum | 17 / 34 | 21 / 39 | 4.2 / 54 | 1.6 / 51 | 1 / 50 | 1.2 / 54 | 0.75 / 56 | 1 / 63 | 1 / 52 | 1 / 56 | 1 / 51 | 0.75 / 49 | 0.75 / 56 | 0.83 / 56 | 0.75 / 49 | 0.83 / 51 | 1 / 52 | 1.2 / 49 | 1.2 / 53 |
| server packets: median / maximum | 3,340 / 6,091 | 4,860 / 7,772 | 3,534 / 5,812 | 2,939 / 5,463 | 2,667 / 5,218 | 2,620 / 5,550 | 2,495 / 5,592 | 2,551 / 5,725 | 2,521 / 6,693 | 2,583 / 6,747 | 2,483 / 6,780 | 2,519 / 6,751 | 2,557 / 6,848 | 2,523 / 6,601 | 2,490 / 6,506 | 2,495 / 6,200 | 2,579 / 5,941 | 2,568 / 6,146 | 2,541 / 5,910 |
| server retransmissions: median / maximum | 4.2 / 506 | 4.1 / 73 | 1 / 26 | 0.33 / 22 | 0.17 / 9.9 | 0 / 10 | 0 / 9 | 0.17 / 6.2 | 0.17 / 6.4 | 0 / 5.5 | 0 / 3.7 | 0 / 1.2 | 0 / 4 | 0 / 2.5 | 0 / 2.1 | 0 / 3.6 | 0.17 / 3 | 0 / 4 | 0 / 4 |
| server sockets: median / maximum | 1,985 / 2,658 | 2,808 / 3,336 | 3,016 / 3,550 | 3,164 / 3,706 | 3,267 / 3,914 | 3,330 / 3,920 | 3,383 / 3,920 | 3,415 / 3,918 | 3,463 / 3,939 | 3,481 / 3,976 | 3,066 / 3,856 | 3,104 / 3,864 | 3,173 / 3,889 | 3,212 / 3,965 | 3,234 / 4,039 | 3,256 / 4,057 | 3,183 / 3,992 | 3,213 / 4,031 | 3,248 / 4,041 |
| writer busy_percent: median / maximum | 27 / 61 | 39 / 75 | 41 / 76 | 40 / 77 | 37 / 70 | 37 / 72 | 35 / 70 | 34 / 72 | 35 / 78 | 33 / 70 | 33 / 72 | 33 / 70 | 34 / 74 | 33 / 77 | 33 / 76 | 34 / 77 | 35 / 77 | 35 / 75 | 33 / 77 |
| writer steal_percent: median / maximum | 2 / 38 | 2.2 / 43 | 3.5 / 46 | 3.8 / 50 | 3.2 / 42 | 3.7 / 43 | 3 / 43 | 2.7 / 48 | 2.5 / 55 | 3 / 44 | 2.2 / 45 | 2.8 / 42 | 2.5 / 48 | 2.5 / 52 | 2.5 / 57 | 3 / 49 | 3.5 / 54 | 3.7 / 56 | 2.3 / 51 |
| writer packets: median / maximum | 4,370 / 6,335 | 8,427 / 8,973 | 10,261 / 10,741 | 10,418 / 10,902 | 10,017 / 10,474 | 9,765 / 10,108 | 9,624 / 10,156 | 9,611 / 10,049 | 9,766 / 10,088 | 9,483 / 9,863 | 9,423 / 9,848 | 9,487 / 9,901 | 9,649 / 10,125 | 9,442 / 9,826 | 9,404 / 9,840 | 9,540 / 9,949 | 9,658 / 10,098 | 9,560 / 9,965 | 9,547 / 9,959 |
| writer retransmissions: median / maximum | 4 / 8 | 4.2 / 18 | 1.5 / 29 | 0.83 / 20 | 0.5 / 15 | 0.17 / 5.9 | 0 / 7.3 | 0.33 / 17 | 0.33 / 23 | 0 / 11 | 0 / 4 | 0 / 3.5 | 0.25 / 5.6 | 0 / 7.6 | 0 / 5.8 | 0 / 28 | 0.17 / 14 | 0 / 13 | 0 / 7.6 |
| writer sockets: median / maximum | 1,092 / 1,355 | 2,084 / 2,248 | 3,018 / 3,163 | 3,783 / 3,913 | 4,370 / 4,506 | 4,723 / 4,859 | 4,988 / 5,119 | 5,178 / 5,336 | 5,486 / 5,646 | 5,686 / 5,824 | 5,767 / 5,904 | 5,842 / 5,985 | 6,061 / 6,194 | 6,158 / 6,290 | 6,203 / 6,343 | 6,289 / 6,425 | 6,442 / 6,591 | 6,521 / 6,676 | 6,597 / 6,749 |
| forwards | 40 | 7.5 | 3.4 | 0.96 | 0.66 | 0.52 | 0.49 | 0.62 | 0.43 | 0.23 | 0.3 | 0.42 | 0.6 | 0.33 | 0.28 | 0.43 | 0.18 | 0.15 | 0.42 |
| index_lookups | 8.3 | 1.6 | 0.097 | 0.021 | 0.014 | 0.013 | 0.0044 | 0.0044 | 0.014 | 0.0049 | 0.017 | 0.021 | 0.018 | 0.0078 | 0.0088 | 0.059 | 0.019 | 0.016 | 0.029 |
| index_section_sent_bytes | 309,475 | 38,869 | 35,924 | 22,403 | 9,887 | 10,469 | 7,288 | 9,321 | 8,857 | 5,195 | 4,584 | 9,020 | 8,120 | 4,883 | 5,534 | 7,432 | 6,405 | 6,855 | 4,570 |
| loop_busy_ratio | 0.83 | 0.7 | 0.56 | 0.53 | 0.53 | 0.5 | 0.49 | 0.5 | 0.5 | 0.51 | 0.46 | 0.48 | 0.47 | 0.48 | 0.47 | 0.51 | 0.48 | 0.49 | 0.49 |
| loop_queue_delay_seconds | 0.01 | 0.0038 | 0.0014 | 0.00085 | 0.00071 | 0.00033 | 0.00069 | 0.00056 | 0.00035 | 0.00083 | 0.0004 | 0.00035 | 0.00028 | 0.00026 | 0.00023 | 0.00052 | 0.00028 | 0.00042 | 0.00048 |
| mutations | 409 | 568 | 514 | 505 | 502 | 500 | 498 | 502 | 501 | 499 | 501 | 500 | 501 | 500 | 500 | 500 | 501 | 500 | 490 |
| mutations_refused | 1.2 | 5.9 | 3 | 0.15 | 0.091 | 0.0089 | 0 | 0.024 | 0.0025 | 0.0039 | 0.0089 | 0.0079 | 0.019 | 0.03 | 0 | 0.17 | 0 | 0 | 0.0025 |
| received client check_term | 1.8 | 7.8 | 7.9 | 8.5 | 7.9 | 8.3 | 8.8 | 8.8 | 9.1 | 9.3 | 9.6 | 9.5 | 9.5 | 9.1 | 9.6 | 9.2 | 9.4 | 9 | 9 |
| received client connection | 40 | 33 | 4.4 | 0.49 | 0.15 | 0.027 | 0.015 | 0.027 | 0.033 | 0.0059 | 0.017 | 0.031 | 0.029 | 0.0068 | 0.019 | 0.035 | 0.064 | 0.044 | 0.057 |
| received client index | 4.8 | 9.8 | 1.3 | 0.15 | 0.027 | 0.0034 | 0.0034 | 0.003 | 0.0064 | 0.0015 | 0.0025 | 0.002 | 0.0054 | 0.0015 | 0.0088 | 0.01 | 0.011 | 0.018 | 0.027 |
| received client locate | 30 | 28 | 14 | 4.6 | 3.3 | 1.1 | 0.51 | 2.7 | 0.26 | 0.16 | 0.14 | 0.09 | 0.11 | 0.58 | 0.025 | 1.1 | 0.37 | 0.31 | 0.08 |
| received client other | 0.3 | 0.53 | 0.36 | 0.35 | 0.35 | 0.35 | 0.34 | 0.35 | 0.34 | 0.35 | 0.35 | 0.35 | 0.34 | 0.35 | 0.35 | 0.35 | 0.35 | 0.35 | 0.34 |
| received client ping | 12 | 34 | 10 | 6.8 | 11 | 22 | 0.75 | 1.5 | 6.6 | 23 | 1.3 | 0.9 | 2.7 | 24 | 2.7 | 1.1 | 2.3 | 22 | 5.4 |
| received client relayed_writes | 12 | 6.7 | 1 | 0.11 | 0.027 | 0.0058 | 0.0019 | 0.0059 | 0.012 | 0.002 | 0.00049 | 0.0044 | 0.002 | 0.00049 | 0.002 | 0.0044 | 0.015 | 0.011 | 0.01 |
| received client route_table | 1.8 | 0.00098 | 0.26 | 0.23 | 0.14 | 0.14 | 0.19 | 0.17 | 0.12 | 0.043 | 0.08 | 0.14 | 0.11 | 0.047 | 0.065 | 0.16 | 0.067 | 0.031 | 0.078 |
| received client scan | 8.4 | 12 | 7.3 | 7.7 | 7.3 | 7.7 | 7.8 | 7.7 | 7.9 | 7.8 | 7.9 | 7.9 | 8.1 | 8.1 | 8.1 | 8 | 8 | 8.1 | 8 |
| received client section | 15 | 1.8 | 2.1 | 4.1 | 1.7 | 1.5 | 1.1 | 2.3 | 2.5 | 0.84 | 0.35 | 2.8 | 1.9 | 0.34 | 1.4 | 2.2 | 1.4 | 1.4 | 0.58 |
| received client write | 288 | 428 | 483 | 505 | 501 | 502 | 498 | 503 | 501 | 499 | 501 | 500 | 500 | 499 | 500 | 501 | 500 | 500 | 494 |
| received node connection | 18 | 29 | 4.8 | 0.5 | 0.1 | 0.0093 | 0.0024 | 0.0055 | 0.0049 | 0 | 0.0045 | 0.0029 | 0.017 | 0 | 0.0034 | 0.0078 | 0.0029 | 0.02 | 0.012 |
| received node gossip | 21 | 30 | 48 | 32 | 23 | 21 | 20 | 24 | 18 | 12 | 17 | 15 | 24 | 15 | 15 | 17 | 13 | 14 | 21 |
| received node handoff | 0.036 | 0.16 | 0.3 | 0.14 | 0.17 | 0.055 | 0.012 | 0.016 | 0.079 | 0.027 | 0.088 | 0.038 | 0.041 | 0.028 | 0.039 | 0.059 | 0.14 | 0 | 0.11 |
| received node index | 43 | 79 | 25 | 12 | 9.1 | 8.4 | 8.2 | 9 | 9.3 | 8.1 | 7.5 | 9.4 | 10 | 8.4 | 8.4 | 8.4 | 7.9 | 7.8 | 7.5 |
| received node lease | 5.5 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.5 |
| received node locate | 41 | 70 | 46 | 12 | 4.9 | 3.3 | 2.4 | 4.1 | 2.3 | 1.1 | 0.75 | 2.1 | 1.4 | 1.1 | 1 | 2.3 | 0.93 | 1.1 | 0.56 |
| received node other | 8.8 | 13 | 10 | 8.2 | 6 | 8 | 8.2 | 5.4 | 7.9 | 8.2 | 5.2 | 8.5 | 7.6 | 5.8 | 7.9 | 8.2 | 5 | 8.3 | 7.5 |
| received node ping | 35 | 25 | 2.5 | 0.98 | 0.68 | 0.15 | 0.28 | 0.76 | 0.57 | 0.22 | 0.18 | 0.31 | 0.32 | 0.098 | 0.14 | 0.33 | 0.38 | 0.14 | 0.14 |
| received node relayed_writes | 307 | 406 | 209 | 122 | 90 | 79 | 69 | 75 | 82 | 67 | 64 | 73 | 77 | 68 | 69 | 74 | 81 | 78 | 73 |
| received node replication | 148 | 192 | 199 | 207 | 212 | 212 | 215 | 215 | 215 | 217 | 223 | 225 | 223 | 224 | 225 | 220 | 214 | 213 | 210 |
| received node scan | 2.4 | 3.8 | 0.36 | 0.03 | 0.012 | 0 | 0 | 0 | 0.013 | 0.002 | 0.014 | 0 | 0.014 | 0 | 0 | 0.00049 | 0.011 | 0.0034 | 0.0019 |
| received node write | 12 | 7.7 | 6.2 | 1.9 | 1.3 | 1 | 1 | 1.2 | 0.85 | 0.5 | 0.52 | 0.78 | 1.1 | 0.68 | 0.56 | 0.71 | 0.38 | 0.28 | 0.82 |
| relayed_batches | 189 | 190 | 97 | 59 | 45 | 39 | 34 | 38 | 41 | 33 | 32 | 37 | 38 | 34 | 34 | 38 | 40 | 39 | 36 |
| relayed_writes | 251 | 299 | 232 | 202 | 198 | 192 | 186 | 194 | 206 | 201 | 200 | 206 | 222 | 219 | 218 | 225 | 242 | 245 | 237 |
| sent client check_term | 1.8 | 7.5 | 7.5 | 8.2 | 7.7 | 8.2 | 8.7 | 8.7 | 8.9 | 9.2 | 9.4 | 9.5 | 9.4 | 9.1 | 9.5 | 9.2 | 9.2 | 9 | 8.8 |
| sent client connection | 70 | 65 | 35 | 25 | 17 | 9.7 | 7.7 | 8 | 9.9 | 4.3 | 2.4 | 5 | 6 | 1.9 | 2 | 4.5 | 4.7 | 2.2 | 2 |
| sent client gossip | 0.071 | 0.018 | 0.00049 | 0 | 0.0025 | 0 | 0 | 0 | 0 | 0 | 0.0015 | 0 | 0 | 0 | 0 | 0 | 0.012 | 0 | 0 |
| sent client index | 19 | 13 | 0.56 | 0.061 | 0.0044 | 0.0034 | 0.0034 | 0.003 | 0.0064 | 0.0015 | 0.0025 | 0.0015 | 0.0088 | 0.0015 | 0.01 | 0.011 | 0.011 | 0.021 | 0.027 |
| sent client locate | 40 | 27 | 13 | 4.6 | 3.3 | 1.1 | 0.51 | 2.7 | 0.26 | 0.16 | 0.14 | 0.09 | 0.11 | 0.58 | 0.025 | 1.1 | 0.37 | 0.31 | 0.08 |
| sent client other | 0.24 | 0.37 | 0.015 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0.00098 | 0 | 0 |
| sent client ping | 18 | 33 | 10 | 6.8 | 11 | 22 | 0.75 | 1.5 | 6.6 | 23 | 1.3 | 0.9 | 2.7 | 24 | 2.7 | 1.1 | 2.3 | 22 | 5.4 |
| sent client pushed_iam | 0 | 0.27 | 0.34 | 0.29 | 0.38 | 0.011 | 0.017 | 0.099 | 0.15 | 0.094 | 0.18 | 0.033 | 0.035 | 0.021 | 0.075 | 0.019 | 0.15 | 0 | 0.17 |
| sent client relayed_writes | 32 | 8.5 | 0.67 | 0.078 | 0.025 | 0.0054 | 0.0019 | 0.0054 | 0.014 | 0.002 | 0.00049 | 0.0044 | 0.0019 | 0.00049 | 0.002 | 0.0049 | 0.017 | 0.012 | 0.01 |
| sent client replication | 0.21 | 0.12 | 0.011 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| sent client route_table | 1.8 | 0.00098 | 0.26 | 0.23 | 0.14 | 0.14 | 0.19 | 0.17 | 0.12 | 0.043 | 0.08 | 0.14 | 0.11 | 0.047 | 0.065 | 0.16 | 0.067 | 0.031 | 0.078 |
| sent client scan | 9.6 | 11 | 7.1 | 7.8 | 7.3 | 7.7 | 7.8 | 7.7 | 7.9 | 7.8 | 7.9 | 7.9 | 8.1 | 8.1 | 8.1 | 8 | 8 | 8.1 | 8 |
| sent client section | 15 | 1.8 | 2.1 | 4.1 | 1.7 | 1.5 | 1.1 | 2.3 | 2.5 | 0.84 | 0.35 | 2.8 | 1.9 | 0.34 | 1.4 | 2.2 | 1.4 | 1.4 | 0.58 |
| sent client write | 259 | 448 | 489 | 506 | 502 | 502 | 497 | 502 | 502 | 499 | 502 | 500 | 500 | 499 | 500 | 500 | 501 | 500 | 494 |
| sent node connection | 59 | 62 | 9.1 | 0.97 | 0.26 | 0.038 | 0.016 | 0.032 | 0.038 | 0.0059 | 0.022 | 0.034 | 0.046 | 0.0069 | 0.022 | 0.043 | 0.067 | 0.064 | 0.068 |
| sent node gossip | 21 | 30 | 48 | 32 | 23 | 21 | 20 | 24 | 18 | 12 | 17 | 15 | 24 | 15 | 15 | 17 | 13 | 14 | 21 |
| sent node handoff | 0.037 | 0.16 | 0.3 | 0.14 | 0.17 | 0.055 | 0.012 | 0.016 | 0.079 | 0.027 | 0.088 | 0.038 | 0.041 | 0.028 | 0.039 | 0.059 | 0.14 | 0 | 0.11 |
| sent node index | 41 | 67 | 24 | 12 | 9.1 | 8.4 | 8.2 | 9 | 9.3 | 8.1 | 7.6 | 9.4 | 10 | 8.4 | 8.4 | 8.4 | 7.9 | 7.8 | 7.5 |
| sent node lease | 5.5 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.5 |
| sent node locate | 38 | 67 | 45 | 12 | 4.8 | 3.3 | 2.4 | 4.1 | 2.3 | 1.1 | 0.75 | 2.1 | 1.4 | 1.1 | 1 | 2.4 | 0.93 | 1.1 | 0.56 |
| sent node other | 8.8 | 13 | 10 | 8.2 | 6 | 8 | 8.2 | 5.4 | 7.9 | 8.2 | 5.2 | 8.5 | 7.6 | 5.8 | 7.9 | 8.2 | 5 | 8.3 | 7.6 |
| sent node ping | 34 | 22 | 2.2 | 0.92 | 0.66 | 0.15 | 0.28 | 0.76 | 0.57 | 0.22 | 0.18 | 0.32 | 0.31 | 0.098 | 0.14 | 0.33 | 0.38 | 0.14 | 0.14 |
| sent node relayed_writes | 299 | 394 | 207 | 121 | 90 | 79 | 69 | 75 | 82 | 67 | 64 | 73 | 77 | 68 | 69 | 74 | 81 | 78 | 73 |
| sent node replication | 149 | 192 | 199 | 207 | 212 | 212 | 215 | 215 | 215 | 217 | 223 | 225 | 223 | 224 | 225 | 220 | 214 | 213 | 210 |
| sent node scan | 2.1 | 3.6 | 0.35 | 0.027 | 0.012 | 0 | 0 | 0 | 0.013 | 0.002 | 0.013 | 0 | 0.014 | 0 | 0 | 0.00049 | 0.011 | 0.0034 | 0.0019 |
| sent node write | 11 | 7.2 | 5.7 | 1.8 | 1.3 | 1 | 1 | 1.2 | 0.84 | 0.5 | 0.52 | 0.78 | 1.1 | 0.68 | 0.56 | 0.71 | 0.37 | 0.26 | 0.81 |
| slow_handler_seconds_count gossip | 0.19 | 0.19 | 0.14 | 0.052 | 0.043 | 0.041 | 0.046 | 0.044 | 0.045 | 0.031 | 0.041 | 0.038 | 0.048 | 0.045 | 0.042 | 0.043 | 0.046 | 0.042 | 0.05 |
| slow_handler_seconds_count index | 2.9 | 1.7 | 0.24 | 0.074 | 0.056 | 0.046 | 0.046 | 0.049 | 0.047 | 0.056 | 0.064 | 0.052 | 0.062 | 0.063 | 0.063 | 0.054 | 0.056 | 0.052 | 0.069 |
| slow_handler_seconds_count locate | 3.4 | 1.9 | 0.28 | 0.071 | 0.019 | 0.0094 | 0.0049 | 0.017 | 0.0059 | 0.0044 | 0.0025 | 0.0064 | 0.0019 | 0.0024 | 0.0025 | 0.015 | 0.0064 | 0.002 | 0.0014 |
| slow_handler_seconds_count other | 0.086 | 0.16 | 0.04 | 0.0098 | 0.0054 | 0.0045 | 0.0039 | 0.00099 | 0.0044 | 0.0044 | 0.0059 | 0.0024 | 0.0034 | 0.0024 | 0.0025 | 0.0073 | 0.0039 | 0.0039 | 0.0053 |
| slow_handler_seconds_count relayed_writes | 2.6 | 2.3 | 0.6 | 0.22 | 0.13 | 0.15 | 0.099 | 0.13 | 0.1 | 0.11 | 0.095 | 0.11 | 0.098 | 0.099 | 0.096 | 0.12 | 0.12 | 0.14 | 0.14 |
| slow_handler_seconds_count replication | 0.95 | 0.93 | 0.32 | 0.27 | 0.25 | 0.22 | 0.22 | 0.22 | 0.21 | 0.21 | 0.19 | 0.17 | 0.2 | 0.19 | 0.2 | 0.2 | 0.22 | 0.2 | 0.21 |
| slow_handler_seconds_count route_table | 0.093 | 0.0025 | 0.26 | 0.21 | 0.14 | 0.14 | 0.17 | 0.17 | 0.11 | 0.041 | 0.086 | 0.13 | 0.11 | 0.042 | 0.065 | 0.15 | 0.057 | 0.032 | 0.077 |
| slow_handler_seconds_count scan | 0.7 | 0.29 | 0.072 | 0.039 | 0.031 | 0.022 | 0.024 | 0.029 | 0.023 | 0.032 | 0.026 | 0.019 | 0.024 | 0.028 | 0.025 | 0.024 | 0.022 | 0.032 | 0.026 |
| slow_handler_seconds_count section | 0.97 | 0.1 | 0.21 | 0.027 | 0.012 | 0.0088 | 0.0073 | 0.014 | 0.017 | 0.014 | 0.0049 | 0.013 | 0.0088 | 0.018 | 0.011 | 0.016 | 0.0059 | 0.013 | 0.0091 |
| slow_handler_seconds_count write | 4.6 | 1.9 | 0.98 | 0.76 | 0.76 | 0.66 | 0.62 | 0.65 | 0.61 | 0.55 | 0.53 | 0.51 | 0.49 | 0.54 | 0.48 | 0.55 | 0.57 | 0.58 | 0.54 |
| tls_handshakes full | 42 | 33 | 4.4 | 0.47 | 0.16 | 0.027 | 0.015 | 0.038 | 0.034 | 0.0059 | 0.017 | 0.031 | 0.028 | 0.0069 | 0.019 | 0.035 | 0.064 | 0.044 | 0.056 |
| tls_handshakes resumed | 23 | 44 | 31 | 24 | 17 | 9.7 | 7.7 | 7.9 | 9.8 | 4.3 | 2.4 | 4.9 | 5.9 | 1.9 | 2 | 4.4 | 4.7 | 2.1 | 2 |
| write_replies_paced | 89 | 181 | 69 | 40 | 40 | 21 | 13 | 16 | 5.4 | 5.9 | 7.1 | 7 | 8.7 | 12 | 4.2 | 11 | 16 | 12 | 14 |
| write_requests_shed | 1.8 | 9.7 | 1.6 | 0.19 | 0.025 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| all servers, in 5 s: broadcasts | 331 | 220 | 20 | 3 | 2 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| all servers, in 5 s: elections | 6 | 5 | 1 | 1 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| all servers, in 5 s: handoffs_aborted | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1 | 0 | 0 | 0 |
| all servers, in 5 s: handoffs_committed | 14 | 45 | 54 | 16 | 13 | 8 | 4 | 5 | 7 | 1 | 6 | 7 | 3 | 2 | 2 | 6 | 8 | 0 | 4 |
| all servers, in 5 s: leadership_transfers | 0 | 30 | 88 | 11 | 7 | 6 | 5 | 8 | 4 | 0 | 3 | 2 | 8 | 1 | 2 | 3 | 1 | 1 | 6 |
| all servers, in 5 s: placement_leadership_transfers congestion | 0 | 31 | 79 | 3 | 3 | 5 | 1 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1 |
| all servers, in 5 s: placement_leadership_transfers leader_count | 0 | 0 | 10 | 8 | 4 | 0 | 2 | 4 | 2 | 0 | 1 | 1 | 0 | 0 | 2 | 1 | 1 | 0 | 1 |
| all servers, in 5 s: placement_leadership_transfers slowdown | 0 | 0 | 0 | 0 | 0 | 1 | 2 | 4 | 2 | 0 | 2 | 1 | 8 | 1 | 0 | 2 | 0 | 1 | 4 |
| all servers, in 5 s: placement_merge_moves | 10 | 7 | 9 | 4 | 2 | 3 | 3 | 3 | 1 | 0 | 2 | 1 | 0 | 1 | 0 | 0 | 1 | 0 | 0 |
| all servers, in 5 s: placement_relieve_moves | 4 | 35 | 42 | 11 | 8 | 5 | 1 | 1 | 5 | 1 | 4 | 6 | 2 | 1 | 1 | 5 | 6 | 0 | 4 |
| all servers, in 5 s: placement_rotate_moves | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1 | 0 | 1 | 1 | 0 | 0 | 0 |
| all servers, in 5 s: placement_spread_moves | 0 | 3 | 3 | 1 | 3 | 0 | 0 | 1 | 1 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1 | 0 | 0 |

## `any-route`, with a zone down from second 130 to 150

| From second (metrics: the mean server, per second) | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 | 60 | 65 | 70 | 75 | 80 | 85 | 90 | 95 | 100 | 105 | 110 | 115 | 120 | 125 | 130 | 135 | 140 | 145 | 150 | 155 | 160 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| insert p50 / p99 | 590 / 4,273 | 247 / 2,819 | 131 / 1,302 | 74 / 556 | 55 / 289 | 43 / 215 | 38 / 169 | 36 / 134 | 35 / 119 | 35 / 142 | 34 / 112 | 34 / 126 | 35 / 134 | 38 / 142 | 35 / 121 | 35 / 131 | 36 / 301 | 35 / 142 | 34 / 156 | 34 / 142 | 34 / 894 | 33 / 160 | 35 / 183 | 33 / 112 | 33 / 195 | 33 / 145 | 1,007 / failed | 638 / 3,113 | 68 / 1,112 | 48 / 447 | 81 / 968 | 92 / 1,277 | 52 / 705 |
| failed: insert | 7,101 | 3,106 | 213 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1 | 1 | 0 | 0 | 0 | 13 | 14,862 | 4,402 | 81 | 0 | 0 | 27 | 5 |
| failed: insert_outcome_unknown | 4,180 | 771 | 26 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 13 | 7,971 | 729 | 0 | 0 | 0 | 19 | 1 |
| failed: insert_overloaded | 2,860 | 2,318 | 187 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1 | 1 | 0 | 0 | 0 | 0 | 6,434 | 3,577 | 81 | 0 | 0 | 8 | 4 |
| failed: insert_unavailable | 61 | 17 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 457 | 96 | 0 | 0 | 0 | 0 | 0 |
| server busy_percent: median / maximum | 79 / 101 | 92 / 102 | 90 / 102 | 87 / 100 | 78 / 101 | 69 / 98 | 64 / 93 | 60 / 98 | 56 / 99 | 55 / 88 | 53 / 85 | 52 / 87 | 51 / 84 | 55 / 98 | 51 / 88 | 52 / 94 | 54 / 93 | 55 / 98 | 54 / 86 | 53 / 86 | 55 / 86 | 55 / 95 | 60 / 98 | 53 / 97 | 54 / 87 | 55 / 92 | 85 / 100 | 85 / 102 | 75 / 101 | 70 / 100 | 81 / 101 | 84 / 104 | 79 / 120 |
| server steal_percent: median / maximum | 18 / 46 | 21 / 40 | 20 / 56 | 17 / 46 | 9.8 / 60 | 5 / 64 | 3.2 / 52 | 2.2 / 62 | 1.5 / 47 | 1.2 / 46 | 1 / 53 | 1 / 60 | 1.2 / 59 | 1.7 / 66 | 1.2 / 65 | 1.2 / 70 | 1.3 / 69 | 1.7 / 58 | 1.7 / 64 | 1.5 / 61 | 1.7 / 65 | 1.5 / 61 | 3.2 / 67 | 1.5 / 66 | 1.7 / 67 | 1.5 / 66 | 18 / 52 | 15 / 60 | 9.2 / 60 | 6.1 / 67 | 13 / 66 | 15 / 71 | 12 / 70 |
| server packets: median / maximum | 4,183 / 6,786 | 5,310 / 10,191 | 5,519 / 10,347 | 5,115 / 11,300 | 4,327 / 9,078 | 3,752 / 6,273 | 3,400 / 5,980 | 3,095 / 5,467 | 2,895 / 5,420 | 2,945 / 6,077 | 2,754 / 5,993 | 2,744 / 5,735 | 2,697 / 5,424 | 2,768 / 5,804 | 2,755 / 5,661 | 2,711 / 6,153 | 2,851 / 7,781 | 2,920 / 6,883 | 2,832 / 7,337 | 2,687 / 7,433 | 2,817 / 7,151 | 2,850 / 7,038 | 2,910 / 6,152 | 2,734 / 5,967 | 2,759 / 5,902 | 2,765 / 6,274 | 4,499 / 7,855 | 4,668 / 9,035 | 4,483 / 9,295 | 4,102 / 8,405 | 4,359 / 8,808 | 4,619 / 7,673 | 4,557 / 10,715 |
| server retransmissions: median / maximum | 5.5 / 111 | 3.6 / 46 | 4 / 14 | 3 / 17 | 1.7 / 19 | 1 / 19 | 0.5 / 9.5 | 0.33 / 6 | 0.25 / 14 | 0.25 / 12 | 0.17 / 4.9 | 0.17 / 4.2 | 0.25 / 4.1 | 0.25 / 6.7 | 0.17 / 2.2 | 0.17 / 8.2 | 0.25 / 23 | 0.25 / 7.9 | 0.33 / 9.3 | 0.17 / 4.3 | 0.17 / 9.1 | 0.17 / 13 | 0.5 / 4 | 0.17 / 3.1 | 0 / 9.5 | 0.17 / 5.7 | 4.9 / 547 | 1.8 / 66 | 1 / 58 | 0.5 / 39 | 2.2 / 48 | 3.2 / 27 | 2.2 / 22 |
| server sockets: median / maximum | 2,595 / 3,077 | 3,051 / 3,568 | 3,336 / 4,072 | 3,630 / 4,600 | 3,941 / 5,139 | 4,231 / 5,592 | 4,487 / 5,853 | 4,736 / 5,964 | 4,930 / 6,000 | 5,113 / 6,071 | 5,252 / 6,118 | 5,390 / 6,149 | 5,511 / 6,162 | 5,439 / 5,951 | 5,310 / 5,841 | 5,378 / 5,853 | 5,453 / 5,870 | 5,509 / 5,860 | 5,536 / 5,822 | 5,503 / 5,786 | 5,492 / 5,786 | 5,503 / 5,795 | 5,508 / 5,783 | 5,506 / 5,772 | 5,486 / 5,755 | 5,475 / 5,732 | 5,314 / 5,692 | 5,556 / 5,910 | 5,607 / 5,924 | 5,625 / 5,923 | 5,740 / 6,068 | 5,847 / 6,181 | 5,906 / 6,268 |
| writer busy_percent: median / maximum | 43 / 80 | 48 / 83 | 53 / 85 | 53 / 83 | 53 / 85 | 51 / 89 | 49 / 88 | 47 / 86 | 44 / 83 | 43 / 86 | 42 / 84 | 41 / 81 | 38 / 86 | 39 / 83 | 39 / 82 | 38 / 84 | 39 / 85 | 38 / 83 | 38 / 85 | 38 / 88 | 38 / 80 | 40 / 79 | 40 / 81 | 39 / 78 | 39 / 83 | 38 / 79 | 51 / 85 | 48 / 85 | 46 / 86 | 43 / 84 | 47 / 87 | 49 / 88 | 48 / 88 |
| writer steal_percent: median / maximum | 2 / 53 | 3.7 / 55 | 3.7 / 55 | 4.5 / 53 | 4 / 52 | 4.3 / 49 | 3.5 / 51 | 3.8 / 49 | 4 / 53 | 3.3 / 51 | 3.5 / 57 | 3.2 / 52 | 3 / 52 | 2.5 / 51 | 3.2 / 56 | 3 / 53 | 2.5 / 55 | 2.5 / 53 | 2 / 60 | 2.8 / 58 | 3 / 52 | 3.2 / 53 | 4.5 / 54 | 4 / 52 | 3.5 / 55 | 3.2 / 57 | 4.2 / 53 | 3.7 / 56 | 3.7 / 58 | 3.8 / 53 | 3.5 / 53 | 3.5 / 55 | 4.5 / 54 |
| writer packets: median / maximum | 9,666 / 11,809 | 10,882 / 11,502 | 12,729 / 13,385 | 13,403 / 14,019 | 13,231 / 13,665 | 12,708 / 13,109 | 12,107 / 12,566 | 11,563 / 12,002 | 11,141 / 11,607 | 10,956 / 11,421 | 10,707 / 11,229 | 10,588 / 11,051 | 10,585 / 11,005 | 10,704 / 11,174 | 10,563 / 10,921 | 10,559 / 10,932 | 10,806 / 11,359 | 10,748 / 11,095 | 10,538 / 10,941 | 10,417 / 10,858 | 10,601 / 11,192 | 10,455 / 10,886 | 10,618 / 11,288 | 10,325 / 10,649 | 10,313 / 10,818 | 10,249 / 10,569 | 15,685 / 17,745 | 12,033 / 12,733 | 12,749 / 13,348 | 11,747 / 12,190 | 12,347 / 13,050 | 13,289 / 14,076 | 12,514 / 13,052 |
| writer retransmissions: median / maximum | 18 / 35 | 11 / 17 | 6 / 52 | 3.7 / 30 | 0.75 / 20 | 0.5 / 127 | 0.17 / 45 | 0.33 / 44 | 0 / 17 | 0 / 41 | 0 / 24 | 0 / 37 | 0 / 37 | 0.17 / 32 | 0 / 24 | 0 / 37 | 0.75 / 35 | 0.17 / 35 | 0 / 56 | 0 / 36 | 0.5 / 22 | 0 / 17 | 0 / 37 | 0 / 30 | 0 / 24 | 0 / 29 | 30 / 815 | 2.2 / 31 | 1.5 / 52 | 0.33 / 43 | 2.2 / 77 | 2.2 / 46 | 1.5 / 40 |
| writer sockets: median / maximum | 2,805 / 3,013 | 4,078 / 4,338 | 5,662 / 6,006 | 7,403 / 7,819 | 9,181 / 9,656 | 10,973 / 11,432 | 12,553 / 13,000 | 13,723 / 14,193 | 14,573 / 14,996 | 15,271 / 15,703 | 15,826 / 16,288 | 16,278 / 16,722 | 16,628 / 17,083 | 16,939 / 17,397 | 17,203 / 17,624 | 17,417 / 17,850 | 17,640 / 18,068 | 17,880 / 18,312 | 18,084 / 18,503 | 18,270 / 18,701 | 18,443 / 18,868 | 18,627 / 19,058 | 18,818 / 19,250 | 19,033 / 19,474 | 19,244 / 19,674 | 19,428 / 19,865 | 13,622 / 15,390 | 13,786 / 14,107 | 13,978 / 14,290 | 14,106 / 14,427 | 14,329 / 14,671 | 14,986 / 15,347 | 15,368 / 15,786 |
| forwards | 14 | 3.5 | 3.3 | 3.9 | 5.1 | 3.7 | 3 | 2.1 | 2.1 | 2 | 1.9 | 3.3 | 1.9 | 1.8 | 2.1 | 1.9 | 2.8 | 2.3 | 2.8 | 1.6 | 2.2 | 2.8 | 3.6 | 1.9 | 3.5 | 4.7 | 37 | 23 | 14 | 8.2 | 17 | 38 | 11 |
| index_lookups | 4.4 | 0.1 | 0.049 | 0.12 | 0.12 | 0.024 | 0.019 | 0.12 | 0.19 | 0.057 | 0.12 | 0.12 | 0.048 | 0.036 | 0.036 | 0.062 | 0.031 | 0.012 | 0.072 | 0.087 | 0.16 | 0.022 | 0.038 | 0.019 | 0.11 | 0.018 | 0.66 | 0.32 | 0.15 | 0.11 | 0.34 | 0.22 | 0.088 |
| index_section_sent_bytes | 1,435,966 | 41,566 | 89,171 | 75,678 | 67,161 | 49,418 | 52,769 | 35,571 | 17,664 | 19,876 | 18,800 | 21,521 | 14,144 | 19,512 | 22,661 | 19,145 | 36,683 | 44,391 | 43,250 | 29,061 | 32,277 | 44,142 | 58,524 | 33,485 | 37,088 | 22,178 | 189,361 | 221,410 | 254,291 | 121,131 | 207,799 | 138,451 | 61,885 |
| loop_busy_ratio | 0.81 | 0.86 | 0.83 | 0.77 | 0.69 | 0.62 | 0.58 | 0.54 | 0.53 | 0.52 | 0.51 | 0.51 | 0.5 | 0.52 | 0.49 | 0.51 | 0.56 | 0.53 | 0.53 | 0.53 | 0.53 | 0.54 | 0.54 | 0.53 | 0.53 | 0.54 | 0.81 | 0.85 | 0.79 | 0.7 | 0.78 | 0.82 | 0.71 |
| loop_queue_delay_seconds | 0.021 | 0.013 | 0.0067 | 0.0056 | 0.0011 | 0.0015 | 0.00049 | 0.00055 | 0.00057 | 0.00035 | 0.00036 | 0.00079 | 0.00037 | 0.00059 | 0.00032 | 0.00073 | 0.00057 | 0.00052 | 0.00046 | 0.00048 | 0.0034 | 0.0012 | 0.00045 | 0.00058 | 0.0007 | 0.00041 | 0.072 | 0.03 | 0.0047 | 0.0013 | 0.0061 | 0.0059 | 0.0027 |
| mutations | 449 | 544 | 517 | 510 | 503 | 501 | 501 | 501 | 500 | 500 | 500 | 500 | 502 | 500 | 500 | 501 | 502 | 500 | 500 | 501 | 500 | 499 | 504 | 501 | 500 | 528 | 577 | 898 | 776 | 757 | 744 | 511 | 514 |
| mutations_refused | 0.84 | 1.5 | 0.31 | 0.1 | 0.12 | 0.088 | 0.0078 | 0.0078 | 0 | 0.036 | 0.0034 | 0.036 | 0 | 0.016 | 0.013 | 0.089 | 0.12 | 0.0079 | 0.023 | 0 | 0.1 | 0.24 | 0.15 | 0.0083 | 0.12 | 0.0045 | 0.58 | 1.3 | 1.3 | 0.41 | 0.73 | 1.7 | 0.44 |
| received client check_term | 5.3 | 8.4 | 8.8 | 9.2 | 9.9 | 11 | 11 | 11 | 11 | 11 | 11 | 11 | 11 | 11 | 11 | 11 | 9.9 | 9.1 | 9.4 | 9.4 | 8.6 | 8.5 | 8.7 | 8.7 | 8.7 | 8 | 7.4 | 6.6 | 6.5 | 6.3 | 6.3 | 7.7 | 8.4 |
| received client connection | 23 | 12 | 2.4 | 0.85 | 0.33 | 0.11 | 0.051 | 0.087 | 0.058 | 0.047 | 0.038 | 0.038 | 0.035 | 0.053 | 0.029 | 0.073 | 0.38 | 0.13 | 0.22 | 0.2 | 0.7 | 0.39 | 0.65 | 0.24 | 0.57 | 0.4 | 27 | 12 | 0.83 | 0.36 | 18 | 17 | 4.7 |
| received client gossip | 0 | 0.0064 | 0.00048 | 0 | 0 | 0 | 0 | 0.00097 | 0.00049 | 0 | 0 | 0 | 0 | 0.0039 | 0 | 0 | 0 | 0 | 0 | 0.029 | 0 | 0 | 0 | 0 | 0 | 0.06 | 0.016 | 0.0066 | 0 | 0 | 0.64 | 0.11 | 0.11 |
| received client index | 0.65 | 0.18 | 0.098 | 0.05 | 0.031 | 0.02 | 0.0083 | 0.0093 | 0.002 | 0.011 | 0.0094 | 0.016 | 0.0025 | 0.0049 | 0.0063 | 0.013 | 0.053 | 0.028 | 0.046 | 0.047 | 0.094 | 0.096 | 0.11 | 0.046 | 0.11 | 0.13 | 4.1 | 2.9 | 0.058 | 0.04 | 4.3 | 6.1 | 0.37 |
| received client lease | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0.07 | 0.096 | 0 | 0 | 1.8 | 0.021 | 0 |
| received client locate | 25 | 22 | 23 | 18 | 5.9 | 1.8 | 0.45 | 0.45 | 0.17 | 0.62 | 0.047 | 0.21 | 0.18 | 1 | 0.8 | 0.7 | 8.3 | 0.11 | 1.4 | 0.46 | 14 | 3.1 | 2.3 | 0.61 | 4.3 | 0.87 | 104 | 54 | 32 | 18 | 47 | 38 | 25 |
| received client other | 0.42 | 0.5 | 0.36 | 0.35 | 0.35 | 0.35 | 0.35 | 0.35 | 0.34 | 0.35 | 0.35 | 0.34 | 0.35 | 0.35 | 0.35 | 0.34 | 0.35 | 0.35 | 0.35 | 0.35 | 0.35 | 0.35 | 0.36 | 0.35 | 0.34 | 0.37 | 0.53 | 0.55 | 0.53 | 0.58 | 1.5 | 0.35 | 0.36 |
| received client ping | 28 | 37 | 31 | 18 | 21 | 23 | 2.2 | 1.2 | 8.2 | 21 | 0.51 | 0.4 | 6 | 23 | 0.97 | 0.43 | 4.4 | 24 | 1.8 | 0.34 | 1.7 | 24 | 3.1 | 0.24 | 0.74 | 21 | 9.3 | 5.3 | 2.6 | 20 | 8.7 | 12 | 7.6 |
| received client relayed_writes | 14 | 8.6 | 1.6 | 0.38 | 0.13 | 0.022 | 0.011 | 0.015 | 0.0039 | 0.0044 | 0.0098 | 0.0078 | 0.013 | 0.0074 | 0.0034 | 0.021 | 0.11 | 0.06 | 0.07 | 0.069 | 0.19 | 0.11 | 0.21 | 0.088 | 0.13 | 0.057 | 6 | 1.1 | 0.23 | 0.096 | 0.77 | 7.1 | 2.7 |
| received client replication | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0.74 | 0.00049 | 0 |
| received client route_table | 1.9 | 1.1 | 1.3 | 0.76 | 1.3 | 0.52 | 0.49 | 0.36 | 0.26 | 0.3 | 0.27 | 0.59 | 0.37 | 0.25 | 0.28 | 0.33 | 0.53 | 0.46 | 0.47 | 0.49 | 0.43 | 0.28 | 0.62 | 0.55 | 0.38 | 0.4 | 4.2 | 2.4 | 1.7 | 1.6 | 1.3 | 3.9 | 1.6 |
| received client scan | 11 | 9.3 | 8.2 | 8.3 | 8.9 | 8.7 | 8.6 | 8.4 | 8.3 | 8.3 | 8.6 | 8.5 | 8.7 | 8.6 | 8.6 | 8.9 | 8 | 7.5 | 7.8 | 7.6 | 7.4 | 7.1 | 7.4 | 7.3 | 7.5 | 7.6 | 11 | 11 | 10 | 10 | 10 | 7.9 | 7.6 |
| received client section | 30 | 0.72 | 1.4 | 1.2 | 1.5 | 1.2 | 1.2 | 1.1 | 0.7 | 0.8 | 0.81 | 1 | 0.76 | 0.66 | 0.78 | 0.82 | 1.2 | 0.97 | 1 | 1 | 0.96 | 1.2 | 1.6 | 0.95 | 1.3 | 1.2 | 5.3 | 4.5 | 4.8 | 3.1 | 3.5 | 3.9 | 2.7 |
| received client write | 462 | 526 | 524 | 514 | 512 | 510 | 513 | 505 | 502 | 504 | 502 | 498 | 508 | 506 | 503 | 507 | 512 | 515 | 508 | 505 | 505 | 502 | 511 | 503 | 503 | 506 | 619 | 758 | 794 | 761 | 751 | 536 | 518 |
| received node connection | 6.9 | 7.5 | 1.2 | 0.15 | 0.19 | 0.12 | 0.0024 | 0.02 | 0.0078 | 0.022 | 0.018 | 0.037 | 0.00049 | 0.04 | 0.01 | 0.067 | 0.13 | 0.06 | 0.047 | 0.023 | 0.074 | 0.1 | 0.16 | 0.0019 | 0.13 | 0.038 | 11 | 4.7 | 0.5 | 0.11 | 12 | 10 | 3.2 |
| received node gossip | 29 | 30 | 40 | 44 | 36 | 30 | 16 | 20 | 15 | 21 | 20 | 23 | 14 | 23 | 18 | 20 | 23 | 24 | 23 | 17 | 23 | 24 | 26 | 13 | 26 | 28 | 26 | 39 | 43 | 36 | 49 | 48 | 47 |
| received node handoff | 0.054 | 0.16 | 0.13 | 0.11 | 0.18 | 0.46 | 0.19 | 0.0093 | 0.11 | 0.072 | 0.0069 | 0.051 | 0.11 | 0.064 | 0.011 | 0.11 | 0.17 | 0.17 | 0.41 | 0.088 | 0.09 | 0.083 | 0.17 | 0.0059 | 0.045 | 0.025 | 0.072 | 0.27 | 0.46 | 0.37 | 0.18 | 0.16 | 0.16 |
| received node index | 17 | 14 | 17 | 16 | 16 | 15 | 15 | 14 | 12 | 14 | 14 | 15 | 13 | 13 | 13 | 13 | 15 | 14 | 15 | 14 | 14 | 15 | 16 | 13 | 15 | 15 | 41 | 83 | 21 | 17 | 51 | 23 | 15 |
| received node lease | 5.1 | 5.3 | 5.5 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.5 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.5 | 5.6 | 5.6 | 5.6 | 5.6 | 4.4 | 6.6 | 5.6 | 5.6 | 5.4 | 5.5 | 5.6 |
| received node locate | 33 | 34 | 40 | 40 | 26 | 10 | 4.4 | 3.4 | 2.8 | 5.1 | 2.7 | 2 | 1.1 | 3.8 | 4.3 | 3.9 | 13 | 1.8 | 5.9 | 2.6 | 13 | 4.6 | 5.1 | 2.6 | 5 | 2.8 | 62 | 38 | 37 | 18 | 28 | 60 | 63 |
| received node other | 12 | 16 | 7.2 | 8.1 | 7.9 | 5.8 | 8.4 | 7.3 | 6 | 7.9 | 7.6 | 5.7 | 8 | 7.6 | 5.6 | 8.2 | 7.4 | 6.1 | 8 | 7.7 | 5.8 | 8.2 | 7.6 | 5.8 | 8.2 | 7.7 | 6.1 | 9.4 | 6.3 | 5.6 | 8.9 | 7.9 | 7.6 |
| received node ping | 12 | 5.8 | 1.2 | 0.42 | 0.72 | 0.65 | 0.41 | 0.37 | 0.58 | 0.22 | 0.3 | 0.17 | 0.51 | 0.52 | 0.22 | 0.091 | 1.2 | 0.22 | 0.4 | 0.39 | 0.79 | 0.44 | 1.5 | 0.098 | 0.56 | 0.53 | 26 | 13 | 2.8 | 1.3 | 3.8 | 1.6 | 1.5 |
| received node relayed_writes | 441 | 719 | 684 | 541 | 365 | 259 | 202 | 151 | 121 | 113 | 95 | 89 | 92 | 106 | 102 | 102 | 125 | 127 | 107 | 94 | 95 | 88 | 105 | 86 | 82 | 88 | 216 | 300 | 299 | 281 | 235 | 323 | 368 |
| received node replication | 142 | 161 | 182 | 193 | 192 | 193 | 193 | 193 | 197 | 198 | 203 | 203 | 204 | 195 | 200 | 199 | 197 | 197 | 200 | 200 | 199 | 198 | 197 | 199 | 199 | 201 | 112 | 156 | 151 | 152 | 178 | 191 | 196 |
| received node scan | 2.1 | 0.26 | 0.014 | 0.019 | 0.33 | 0.016 | 0.026 | 0 | 0 | 0.00098 | 0 | 0 | 0.003 | 0.00098 | 0.00049 | 0.0084 | 0.015 | 0.0068 | 0.011 | 0 | 0.011 | 0 | 0.025 | 0 | 0.0054 | 0.0022 | 0.34 | 0.3 | 0.25 | 0.18 | 0.16 | 0.0025 | 0.0073 |
| received node snapshot | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1.2 | 2.2 | 3.5 |
| received node write | 12 | 3.5 | 6.1 | 7 | 10 | 7.4 | 6.2 | 4.3 | 4 | 4.2 | 3.6 | 6.6 | 4 | 3.4 | 4.1 | 3.8 | 5.4 | 4.4 | 5.6 | 3.3 | 4.3 | 5.3 | 7.2 | 4.2 | 6.6 | 7.4 | 12 | 29 | 25 | 18 | 21 | 72 | 22 |
| relayed_batches | 267 | 357 | 335 | 262 | 176 | 127 | 99 | 73 | 60 | 56 | 47 | 44 | 47 | 53 | 50 | 51 | 64 | 62 | 53 | 47 | 48 | 44 | 52 | 42 | 41 | 42 | 168 | 151 | 149 | 137 | 119 | 173 | 177 |
| relayed_writes | 440 | 483 | 451 | 398 | 352 | 316 | 286 | 262 | 262 | 265 | 260 | 256 | 271 | 276 | 276 | 273 | 264 | 253 | 244 | 236 | 219 | 217 | 218 | 212 | 204 | 197 | 314 | 345 | 396 | 359 | 323 | 297 | 286 |
| sent client check_term | 5.3 | 8.2 | 8.4 | 8.9 | 9.5 | 10 | 11 | 11 | 11 | 11 | 11 | 11 | 11 | 11 | 11 | 11 | 9.3 | 8.9 | 9.2 | 9.3 | 8.6 | 8.5 | 8.5 | 8.7 | 8.7 | 8 | 7.4 | 6.5 | 6.1 | 6.1 | 6.2 | 7.6 | 8.3 |
| sent client connection | 169 | 64 | 61 | 60 | 62 | 58 | 48 | 39 | 30 | 22 | 18 | 14 | 12 | 9.9 | 8.2 | 7 | 8.7 | 7.6 | 7 | 6.1 | 6.5 | 6.1 | 5 | 4.4 | 4.8 | 4.4 | 6.3 | 12 | 8.6 | 6.4 | 4.9 | 24 | 28 |
| sent client gossip | 0 | 0.0074 | 0.00097 | 0 | 0 | 0 | 0 | 0.00098 | 0.00055 | 0 | 0 | 0 | 0 | 0.0039 | 0 | 0 | 0 | 0 | 0 | 0.029 | 0 | 0 | 0 | 0 | 0 | 0.057 | 4 | 3.1 | 2.5 | 2.5 | 0.72 | 0.12 | 0.1 |
| sent client index | 0.91 | 0.15 | 0.11 | 0.053 | 0.035 | 0.023 | 0.0088 | 0.011 | 0.0019 | 0.012 | 0.0093 | 0.021 | 0.0025 | 0.0064 | 0.0064 | 0.017 | 0.065 | 0.031 | 0.057 | 0.052 | 0.1 | 0.1 | 0.11 | 0.047 | 0.12 | 0.14 | 42 | 14 | 0.076 | 0.044 | 22 | 7.6 | 0.16 |
| sent client lease | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0.96 | 0.42 | 0 | 0 | 0.021 | 0.024 | 0 |
| sent client locate | 26 | 22 | 23 | 18 | 5.9 | 1.8 | 0.44 | 0.45 | 0.17 | 0.62 | 0.047 | 0.2 | 0.19 | 1 | 0.8 | 0.69 | 8.3 | 0.099 | 1.4 | 0.46 | 14 | 3.1 | 2.3 | 0.61 | 4.3 | 0.86 | 126 | 60 | 40 | 22 | 49 | 39 | 24 |
| sent client other | 0.38 | 0.25 | 0.0084 | 0.0015 | 0 | 0.002 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0.002 | 0.0005 | 0.003 | 0.0034 | 0.0025 | 0.0015 | 0.0054 | 0 | 0.0015 | 0 | 1.1 | 0.77 | 0.49 | 0.5 | 0.34 | 0.0029 | 0.0054 |
| sent client ping | 28 | 37 | 31 | 18 | 21 | 23 | 2.2 | 1.2 | 8.2 | 21 | 0.51 | 0.4 | 6 | 23 | 0.97 | 0.43 | 4.4 | 24 | 1.8 | 0.34 | 1.7 | 24 | 3.1 | 0.24 | 0.74 | 21 | 16 | 5.9 | 2.6 | 20 | 9.2 | 12 | 7.6 |
| sent client pushed_iam | 0.0063 | 0.14 | 0.3 | 0.24 | 0.27 | 0.52 | 0.36 | 0.0098 | 0.019 | 0.013 | 0.002 | 0.012 | 0.31 | 0.041 | 0.0069 | 0.18 | 0.53 | 0.13 | 0.18 | 0.13 | 0.045 | 0.031 | 0.22 | 0 | 0.034 | 0.0015 | 0.018 | 0.14 | 0.37 | 0.13 | 0.13 | 0.06 | 0.077 |
| sent client relayed_writes | 27 | 9.1 | 1.4 | 0.39 | 0.14 | 0.025 | 0.011 | 0.015 | 0.0044 | 0.0044 | 0.0098 | 0.0078 | 0.013 | 0.0078 | 0.0029 | 0.022 | 0.13 | 0.061 | 0.072 | 0.075 | 0.26 | 0.094 | 0.22 | 0.088 | 0.14 | 0.081 | 53 | 3 | 0.25 | 0.091 | 0.51 | 13 | 2.7 |
| sent client replication | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 20 | 24 | 25 | 26 | 6.1 | 0.00049 | 0 |
| sent client route_table | 1.9 | 1.1 | 1.3 | 0.76 | 1.3 | 0.52 | 0.49 | 0.36 | 0.26 | 0.3 | 0.27 | 0.59 | 0.37 | 0.25 | 0.28 | 0.33 | 0.53 | 0.46 | 0.47 | 0.49 | 0.43 | 0.28 | 0.62 | 0.55 | 0.38 | 0.4 | 4.2 | 2.4 | 1.7 | 1.6 | 1.3 | 3.9 | 1.6 |
| sent client scan | 10 | 9.4 | 8.2 | 8.3 | 9 | 8.7 | 8.6 | 8.4 | 8.3 | 8.3 | 8.6 | 8.5 | 8.7 | 8.6 | 8.6 | 8.9 | 8 | 7.5 | 7.8 | 7.6 | 7.4 | 7.1 | 7.4 | 7.3 | 7.5 | 7.7 | 11 | 11 | 10 | 10 | 10 | 7.9 | 7.6 |
| sent client section | 30 | 0.73 | 1.4 | 1.2 | 1.5 | 1.2 | 1.2 | 1.1 | 0.7 | 0.8 | 0.81 | 1 | 0.76 | 0.66 | 0.78 | 0.82 | 1.2 | 0.97 | 1 | 1 | 0.95 | 1.2 | 1.6 | 0.95 | 1.3 | 1.2 | 5.3 | 4.5 | 4.8 | 3.1 | 3.5 | 4 | 2.7 |
| sent client write | 413 | 552 | 536 | 520 | 514 | 511 | 513 | 505 | 502 | 504 | 502 | 498 | 508 | 506 | 503 | 507 | 512 | 515 | 508 | 505 | 505 | 503 | 512 | 503 | 503 | 506 | 589 | 773 | 801 | 767 | 750 | 535 | 527 |
| sent node connection | 31 | 19 | 3.5 | 0.99 | 0.51 | 0.23 | 0.055 | 0.11 | 0.064 | 0.07 | 0.059 | 0.073 | 0.036 | 0.093 | 0.038 | 0.14 | 0.52 | 0.19 | 0.27 | 0.23 | 0.77 | 0.54 | 0.76 | 0.24 | 0.69 | 0.46 | 39 | 17 | 1.3 | 0.47 | 14 | 27 | 7.2 |
| sent node gossip | 29 | 30 | 40 | 44 | 36 | 30 | 16 | 20 | 15 | 21 | 20 | 23 | 14 | 23 | 18 | 20 | 23 | 24 | 23 | 17 | 23 | 24 | 26 | 13 | 26 | 28 | 26 | 38 | 43 | 36 | 47 | 48 | 47 |
| sent node handoff | 0.056 | 0.16 | 0.13 | 0.11 | 0.18 | 0.46 | 0.19 | 0.0093 | 0.11 | 0.072 | 0.0069 | 0.051 | 0.11 | 0.062 | 0.011 | 0.11 | 0.17 | 0.17 | 0.41 | 0.086 | 0.09 | 0.083 | 0.17 | 0.0059 | 0.045 | 0.026 | 0.071 | 0.26 | 0.46 | 0.37 | 0.18 | 0.16 | 0.16 |
| sent node index | 17 | 14 | 17 | 16 | 16 | 15 | 15 | 14 | 12 | 14 | 14 | 15 | 13 | 13 | 13 | 13 | 15 | 14 | 15 | 14 | 14 | 15 | 16 | 13 | 15 | 15 | 40 | 82 | 21 | 17 | 54 | 21 | 15 |
| sent node lease | 5.2 | 5.2 | 5.5 | 5.5 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.6 | 5.5 | 5.5 | 5.6 | 5.6 | 5.6 | 5.6 | 4.5 | 6.5 | 5.5 | 5.6 | 7.3 | 5.5 | 5.6 |
| sent node locate | 32 | 34 | 40 | 40 | 26 | 10 | 4.4 | 3.4 | 2.8 | 5.1 | 2.7 | 2 | 1.1 | 3.8 | 4.2 | 3.9 | 13 | 1.8 | 5.9 | 2.6 | 13 | 4.6 | 5.1 | 2.6 | 5 | 2.8 | 60 | 37 | 37 | 18 | 27 | 60 | 63 |
| sent node other | 12 | 16 | 7.1 | 8.1 | 7.9 | 5.8 | 8.4 | 7.3 | 6 | 7.9 | 7.6 | 5.7 | 8 | 7.6 | 5.6 | 8.2 | 7.4 | 6.1 | 8 | 7.7 | 5.7 | 8.2 | 7.6 | 5.8 | 8.2 | 7.7 | 6.2 | 9.4 | 6.3 | 5.6 | 9.4 | 7.9 | 7.5 |
| sent node ping | 12 | 5.4 | 1.2 | 0.41 | 0.72 | 0.65 | 0.41 | 0.37 | 0.57 | 0.22 | 0.3 | 0.17 | 0.51 | 0.52 | 0.22 | 0.091 | 1.2 | 0.22 | 0.4 | 0.39 | 0.78 | 0.44 | 1.5 | 0.097 | 0.55 | 0.55 | 26 | 12 | 2.9 | 1.3 | 3.3 | 1.5 | 1.4 |
| sent node relayed_writes | 442 | 709 | 681 | 540 | 364 | 258 | 202 | 151 | 121 | 113 | 95 | 89 | 92 | 106 | 102 | 102 | 125 | 127 | 107 | 94 | 95 | 88 | 105 | 86 | 82 | 88 | 212 | 298 | 299 | 281 | 235 | 320 | 365 |
| sent node replication | 143 | 161 | 182 | 193 | 192 | 193 | 193 | 193 | 197 | 198 | 203 | 203 | 204 | 195 | 200 | 199 | 197 | 197 | 200 | 200 | 199 | 198 | 197 | 199 | 199 | 201 | 114 | 156 | 150 | 152 | 178 | 191 | 196 |
| sent node scan | 2.1 | 0.24 | 0.013 | 0.026 | 0.27 | 0.015 | 0.025 | 0 | 0 | 0.00098 | 0 | 0 | 0.003 | 0.00098 | 0.00049 | 0.0084 | 0.015 | 0.0068 | 0.01 | 0 | 0.01 | 0 | 0.025 | 0 | 0.0054 | 0.0022 | 0.31 | 0.25 | 0.25 | 0.18 | 0.22 | 0.0025 | 0.0074 |
| sent node snapshot | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1.2 | 2.2 | 3.5 |
| sent node write | 12 | 3.2 | 5.9 | 6.9 | 9.8 | 7.3 | 6.2 | 4.2 | 4 | 4.1 | 3.6 | 6.5 | 4 | 3.4 | 4.1 | 3.8 | 5.3 | 4.4 | 5.6 | 3.3 | 4.3 | 5.2 | 7.1 | 4.1 | 6.5 | 7.4 | 11 | 28 | 24 | 17 | 20 | 68 | 22 |
| slow_handler_seconds_count gossip | 0.21 | 0.2 | 0.17 | 0.15 | 0.1 | 0.069 | 0.05 | 0.051 | 0.035 | 0.046 | 0.048 | 0.038 | 0.041 | 0.052 | 0.042 | 0.04 | 0.062 | 0.053 | 0.045 | 0.046 | 0.061 | 0.06 | 0.077 | 0.035 | 0.049 | 0.065 | 0.59 | 0.2 | 0.13 | 0.089 | 2 | 0.39 | 0.14 |
| slow_handler_seconds_count index | 0.47 | 0.21 | 0.18 | 0.14 | 0.1 | 0.075 | 0.066 | 0.051 | 0.046 | 0.058 | 0.063 | 0.053 | 0.051 | 0.07 | 0.059 | 0.055 | 0.07 | 0.071 | 0.064 | 0.07 | 0.069 | 0.082 | 0.089 | 0.066 | 0.069 | 0.078 | 1.8 | 1.5 | 0.15 | 0.097 | 1.2 | 0.35 | 0.067 |
| slow_handler_seconds_count locate | 1.8 | 0.8 | 0.45 | 0.3 | 0.13 | 0.044 | 0.012 | 0.014 | 0.0084 | 0.015 | 0.0095 | 0.0091 | 0.0054 | 0.024 | 0.0099 | 0.016 | 0.061 | 0.0053 | 0.015 | 0.01 | 0.069 | 0.022 | 0.047 | 0.0088 | 0.037 | 0.012 | 6.5 | 2.4 | 0.55 | 0.21 | 0.78 | 1 | 0.39 |
| slow_handler_seconds_count other | 0.13 | 0.2 | 0.086 | 0.061 | 0.04 | 0.02 | 0.01 | 0.0054 | 0.0039 | 0.011 | 0.0073 | 0.0034 | 0.003 | 0.0054 | 0.00049 | 0.002 | 0.011 | 0.0054 | 0.0074 | 0.0073 | 0.012 | 0.0092 | 0.032 | 0.002 | 0.0083 | 0.011 | 0.19 | 0.41 | 0.13 | 0.44 | 0.16 | 0.12 | 0.072 |
| slow_handler_seconds_count relayed_writes | 2.6 | 2.4 | 2 | 1.5 | 1 | 0.58 | 0.39 | 0.27 | 0.21 | 0.19 | 0.14 | 0.13 | 0.14 | 0.2 | 0.14 | 0.17 | 0.25 | 0.2 | 0.19 | 0.15 | 0.19 | 0.18 | 0.26 | 0.14 | 0.15 | 0.15 | 1.3 | 1.2 | 0.89 | 0.69 | 1 | 1.3 | 0.97 |
| slow_handler_seconds_count replication | 0.8 | 0.68 | 0.67 | 0.54 | 0.45 | 0.31 | 0.28 | 0.24 | 0.21 | 0.22 | 0.2 | 0.19 | 0.21 | 0.28 | 0.19 | 0.21 | 0.24 | 0.23 | 0.24 | 0.25 | 0.25 | 0.23 | 0.28 | 0.21 | 0.24 | 0.22 | 0.57 | 0.56 | 0.4 | 0.34 | 0.66 | 0.68 | 0.46 |
| slow_handler_seconds_count route_table | 0.26 | 0.9 | 0.95 | 0.64 | 0.98 | 0.45 | 0.46 | 0.31 | 0.25 | 0.29 | 0.27 | 0.51 | 0.33 | 0.24 | 0.26 | 0.31 | 0.49 | 0.42 | 0.43 | 0.43 | 0.39 | 0.27 | 0.57 | 0.45 | 0.35 | 0.4 | 1.7 | 1.4 | 1.2 | 1.1 | 1.1 | 1.8 | 1 |
| slow_handler_seconds_count scan | 0.41 | 0.15 | 0.099 | 0.07 | 0.071 | 0.04 | 0.035 | 0.035 | 0.017 | 0.022 | 0.024 | 0.019 | 0.02 | 0.028 | 0.022 | 0.022 | 0.032 | 0.02 | 0.032 | 0.025 | 0.028 | 0.024 | 0.038 | 0.025 | 0.028 | 0.025 | 0.29 | 0.18 | 0.086 | 0.063 | 0.12 | 0.089 | 0.043 |
| slow_handler_seconds_count section | 3.7 | 0.12 | 0.25 | 0.26 | 0.16 | 0.16 | 0.12 | 0.067 | 0.031 | 0.033 | 0.035 | 0.041 | 0.029 | 0.027 | 0.037 | 0.066 | 0.14 | 0.053 | 0.048 | 0.055 | 0.044 | 0.072 | 0.21 | 0.044 | 0.064 | 0.044 | 0.84 | 0.68 | 0.64 | 0.28 | 0.67 | 0.49 | 0.18 |
| slow_handler_seconds_count write | 3 | 2.1 | 2 | 1.8 | 1.5 | 1.2 | 0.98 | 0.82 | 0.74 | 0.66 | 0.68 | 0.64 | 0.65 | 0.74 | 0.55 | 0.66 | 0.77 | 0.74 | 0.75 | 0.82 | 0.78 | 0.78 | 0.97 | 0.72 | 0.75 | 0.74 | 3.4 | 2.8 | 2 | 1.7 | 3 | 2.6 | 1.4 |
| tls_handshakes full | 26 | 12 | 2.3 | 0.83 | 0.32 | 0.11 | 0.052 | 0.087 | 0.056 | 0.047 | 0.039 | 0.038 | 0.036 | 0.055 | 0.027 | 0.073 | 0.38 | 0.13 | 0.22 | 0.21 | 0.7 | 0.39 | 0.65 | 0.24 | 0.57 | 0.42 | 28 | 12 | 0.8 | 2.7 | 11 | 17 | 4.5 |
| tls_handshakes resumed | 77 | 56 | 58 | 59 | 62 | 58 | 48 | 39 | 30 | 22 | 18 | 14 | 12 | 9.9 | 8.2 | 7 | 8.7 | 7.6 | 7 | 6.1 | 6.4 | 5.9 | 5 | 4.4 | 4.7 | 4.4 | 5.8 | 11 | 8.3 | 3.9 | 4.7 | 23 | 27 |
| write_replies_paced | 263 | 342 | 296 | 163 | 58 | 19 | 6 | 1.7 | 4.4 | 1.9 | 1.6 | 1.7 | 9.1 | 4.3 | 0.56 | 1.7 | 28 | 7.1 | 6.5 | 3.6 | 23 | 15 | 23 | 0.95 | 8.2 | 8.9 | 425 | 601 | 394 | 181 | 372 | 185 | 129 |
| write_requests_shed | 0.91 | 5.8 | 2 | 0.18 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0.0049 | 0.03 | 0 | 0 | 0 | 0 | 1.1 | 7.1 | 1.8 | 0 | 0 | 0.27 | 0.63 |
| all servers, in 5 s: broadcasts | 4 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 172 | 64 | 0 | 0 | 0 | 1 | 1 |
| all servers, in 5 s: elections | 2 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 2 | 266 | 0 | 0 | 0 | 1 | 0 | 0 |
| all servers, in 5 s: handoffs_aborted | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 2 | 5 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1 | 0 |
| all servers, in 5 s: handoffs_committed | 10 | 32 | 23 | 15 | 15 | 67 | 23 | 1 | 9 | 6 | 3 | 3 | 15 | 17 | 1 | 23 | 34 | 13 | 20 | 25 | 10 | 5 | 21 | 2 | 5 | 0 | 9 | 33 | 39 | 15 | 16 | 12 | 18 |
| all servers, in 5 s: leadership_transfers | 44 | 44 | 33 | 38 | 22 | 12 | 2 | 7 | 3 | 6 | 6 | 7 | 1 | 7 | 4 | 5 | 6 | 10 | 5 | 3 | 8 | 8 | 9 | 1 | 9 | 7 | 18 | 30 | 39 | 16 | 9 | 241 | 41 |
| all servers, in 5 s: placement_gather_moves | 0 | 4 | 0 | 0 | 0 | 2 | 0 | 0 | 0 | 1 | 0 | 0 | 0 | 1 | 0 | 0 | 1 | 4 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| all servers, in 5 s: placement_leadership_transfers congestion | 0 | 43 | 31 | 31 | 16 | 4 | 1 | 0 | 2 | 1 | 0 | 0 | 0 | 1 | 0 | 0 | 0 | 3 | 1 | 1 | 1 | 1 | 1 | 0 | 1 | 0 | 0 | 16 | 33 | 11 | 19 | 78 | 23 |
| all servers, in 5 s: placement_leadership_transfers leader_count | 45 | 0 | 2 | 7 | 6 | 8 | 1 | 5 | 0 | 3 | 4 | 4 | 1 | 2 | 1 | 0 | 2 | 6 | 1 | 1 | 4 | 0 | 3 | 1 | 4 | 3 | 7 | 0 | 3 | 4 | 73 | 154 | 13 |
| all servers, in 5 s: placement_leadership_transfers slowdown | 0 | 1 | 0 | 0 | 0 | 0 | 0 | 2 | 1 | 2 | 2 | 3 | 0 | 4 | 3 | 5 | 4 | 1 | 3 | 1 | 3 | 7 | 5 | 0 | 4 | 8 | 11 | 14 | 3 | 1 | 6 | 12 | 7 |
| all servers, in 5 s: placement_merge_moves | 0 | 3 | 2 | 1 | 0 | 1 | 0 | 0 | 1 | 0 | 1 | 1 | 2 | 1 | 0 | 2 | 0 | 0 | 1 | 1 | 0 | 0 | 0 | 2 | 0 | 0 | 3 | 4 | 1 | 2 | 1 | 4 | 3 |
| all servers, in 5 s: placement_relieve_moves | 10 | 23 | 20 | 13 | 15 | 64 | 23 | 1 | 8 | 5 | 2 | 2 | 13 | 15 | 1 | 21 | 33 | 9 | 19 | 24 | 10 | 5 | 21 | 0 | 5 | 0 | 6 | 29 | 37 | 13 | 13 | 9 | 15 |
| all servers, in 5 s: placement_spread_moves | 0 | 2 | 1 | 1 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1 | 0 | 1 | 0 | 0 |

## 1,632 event loops, with `status` at seconds 30 and 45

| From second (metrics: the mean server, per second) | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| insert p50 / p99 | 295 / failed | 41 / 3,720 | 23 / 763 | 20 / 176 | 20 / 346 | 17 / 121 | 18 / 126 | 17 / 112 | 16 / 86 | 16 / 90 | 16 / 94 |
| failed: insert | 5,918 | 890 | 19 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| failed: insert_outcome_unknown | 4,568 | 618 | 11 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| failed: insert_overloaded | 1,264 | 258 | 8 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| failed: insert_unavailable | 86 | 14 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| server busy_percent: median / maximum | 70 / 97 | 70 / 118 | 54 / 160 | 47 / 95 | 47 / 92 | 44 / 90 | 45 / 100 | 43 / 97 | 41 / 124 | 42 / 89 | 42 / 83 |
| server steal_percent: median / maximum | 8.8 / 50 | 4.5 / 65 | 1.2 / 64 | 0.5 / 68 | 0.5 / 60 | 0.5 / 58 | 0.67 / 60 | 0.5 / 64 | 0.5 / 61 | 0.5 / 56 | 0.5 / 58 |
| server packets: median / maximum | 2,797 / 4,570 | 2,956 / 6,246 | 2,249 / 4,944 | 1,863 / 4,828 | 1,876 / 4,745 | 1,733 / 4,319 | 1,721 / 4,134 | 1,734 / 4,959 | 1,597 / 3,968 | 1,570 / 3,763 | 1,537 / 4,047 |
| server retransmissions: median / maximum | 3.2 / 81 | 1.4 / 27 | 0.5 / 14 | 0.33 / 14 | 0.25 / 10 | 0.25 / 10 | 0.25 / 8 | 0.17 / 14 | 0 / 7.1 | 0 / 3.6 | 0.17 / 4.9 |
| server sockets: median / maximum | 2,090 / 5,511 | 2,688 / 5,423 | 2,946 / 5,587 | 3,026 / 5,739 | 3,022 / 5,798 | 3,038 / 5,807 | 3,050 / 5,791 | 3,064 / 5,777 | 3,085 / 5,748 | 3,101 / 5,735 | 2,800 / 5,694 |
| writer busy_percent: median / maximum | 16 / 68 | 17 / 76 | 16 / 73 | 13 / 72 | 14 / 72 | 13 / 74 | 13 / 73 | 13 / 70 | 13 / 63 | 11 / 64 | 12 / 73 |
| writer steal_percent: median / maximum | 1.2 / 53 | 1 / 58 | 0.83 / 53 | 0.75 / 52 | 0.83 / 54 | 0.75 / 56 | 0.83 / 57 | 0.75 / 53 | 0.67 / 47 | 0.5 / 48 | 0.5 / 57 |
| writer packets: median / maximum | 2,204 / 2,466 | 2,736 / 3,086 | 2,391 / 2,690 | 2,142 / 2,570 | 2,105 / 2,460 | 2,026 / 2,357 | 1,987 / 2,232 | 1,992 / 2,407 | 2,025 / 2,356 | 1,969 / 2,336 | 1,962 / 2,342 |
| writer retransmissions: median / maximum | 1 / 2.8 | 0.25 / 2 | 0 / 0.99 | 0 / 0.83 | 0 / 1.2 | 0 / 1.2 | 0 / 1 | 0 / 0.5 | 0 / 0.5 | 0 / 0.33 | 0 / 3.2 |
| writer sockets: median / maximum | 1,285 / 1,551 | 2,088 / 2,390 | 2,486 / 2,838 | 2,757 / 3,197 | 2,949 / 3,209 | 3,089 / 3,394 | 3,193 / 3,538 | 3,280 / 3,646 | 3,402 / 3,793 | 3,499 / 3,908 | 3,490 / 3,955 |
| forwards | 5.5 | 2.8 | 0.89 | 0.21 | 0.21 | 0.087 | 0.056 | 0.2 | 0.063 | 0.09 | 0.17 |
| index_lookups | 1.5 | 0.072 | 0.011 | 0.0035 | 0.016 | 0.0019 | 0.004 | 0.052 | 0.014 | 0.014 | 0.058 |
| index_section_sent_bytes | 33,350 | 11,420 | 5,553 | 3,155 | 2,957 | 1,969 | 1,353 | 2,229 | 1,834 | 1,339 | 2,111 |
| loop_busy_ratio | 2.8 | 2.4 | 1.8 | 1.9 | 1.8 | 1.8 | 1.7 | 1.8 | 1.6 | 1.7 | 1.6 |
| loop_queue_delay_seconds | 0.026 | 0.007 | 0.0024 | 0.0041 | 0.0031 | 0.0019 | 0.002 | 0.0013 | 0.00092 | 0.0015 | 0.0014 |
| mutations | 91 | 113 | 107 | 100 | 101 | 100 | 101 | 100 | 100 | 100 | 95 |
| mutations_refused | 0.31 | 2.4 | 1.4 | 0.085 | 0.0025 | 0.00049 | 0 | 0.0046 | 0 | 0.00098 | 0.00095 |
| received client check_term | 6.2 | 9.8 | 9.2 | 9.7 | 8.7 | 8.5 | 9.7 | 13 | 16 | 14 | 14 |
| received client connection | 37 | 19 | 5.7 | 1.1 | 1 | 0.57 | 1.9 | 2.7 | 1.1 | 0.78 | 0.56 |
| received client gossip | 0.6 | 0.31 | 0.22 | 0.19 | 0.18 | 0.2 | 0.75 | 0.19 | 0.19 | 0.19 | 0.19 |
| received client index | 0.19 | 0.12 | 0.088 | 0.024 | 0.066 | 0.023 | 0.017 | 0.14 | 0.075 | 0.016 | 0.04 |
| received client locate | 29 | 19 | 5 | 0.45 | 1.3 | 0.2 | 0.16 | 0.19 | 0.09 | 0.079 | 0.12 |
| received client other | 0.3 | 0.36 | 0.35 | 0.36 | 0.36 | 0.35 | 1.2 | 2.3 | 0.74 | 0.68 | 0.34 |
| received client ping | 21 | 32 | 14 | 7.9 | 12 | 16 | 17 | 15 | 13 | 17 | 16 |
| received client relayed_writes | 13 | 7.2 | 2.9 | 0.53 | 0.46 | 0.2 | 0.18 | 0.23 | 0.27 | 0.14 | 0.19 |
| received client route_table | 0.55 | 0.041 | 0.14 | 0.086 | 0.093 | 0.038 | 0.013 | 0.05 | 0.037 | 0.022 | 0.048 |
| received client scan | 9.8 | 8.9 | 7.7 | 8.2 | 7.6 | 7.6 | 8.3 | 9.8 | 12 | 12 | 11 |
| received client section | 10 | 1.5 | 0.42 | 0.24 | 0.27 | 0.19 | 0.19 | 0.21 | 0.19 | 0.19 | 0.2 |
| received client write | 83 | 102 | 101 | 102 | 101 | 100 | 101 | 101 | 101 | 100 | 96 |
| received node connection | 2.7 | 2.5 | 0.59 | 0.055 | 0.057 | 0.014 | 0.51 | 0.54 | 0.73 | 0.89 | 0.014 |
| received node gossip | 137 | 189 | 159 | 146 | 154 | 115 | 107 | 103 | 55 | 73 | 59 |
| received node handoff | 0.013 | 0.052 | 0.027 | 0.016 | 0.085 | 0.024 | 0.016 | 0.15 | 0.088 | 0.008 | 0.052 |
| received node index | 3.2 | 2.7 | 2 | 1.6 | 1.9 | 1.6 | 0.69 | 1.5 | 1.4 | 1.1 | 1.4 |
| received node lease | 20 | 22 | 22 | 22 | 22 | 22 | 22 | 22 | 22 | 22 | 22 |
| received node locate | 51 | 60 | 19 | 3 | 2.3 | 1 | 0.63 | 1.1 | 0.84 | 0.59 | 0.42 |
| received node other | 17 | 23 | 15 | 24 | 23 | 14 | 27 | 30 | 17 | 28 | 21 |
| received node ping | 0.15 | 1.3 | 0.26 | 0.17 | 0.25 | 0.27 | 0.23 | 0.15 | 0.24 | 0.02 | 0.21 |
| received node relayed_writes | 83 | 79 | 38 | 27 | 23 | 20 | 20 | 22 | 24 | 21 | 20 |
| received node replication | 253 | 276 | 270 | 275 | 269 | 269 | 273 | 273 | 274 | 272 | 263 |
| received node scan | 1.4 | 0.24 | 0.032 | 0.0025 | 0.029 | 0.00096 | 0 | 0.0059 | 0.0088 | 0.0054 | 0.012 |
| received node write | 1.6 | 1.1 | 1 | 0.4 | 0.37 | 0.17 | 0.099 | 0.23 | 0.075 | 0.12 | 0.24 |
| relayed_batches | 54 | 39 | 19 | 14 | 12 | 10 | 9.9 | 11 | 12 | 10 | 9.7 |
| relayed_writes | 66 | 54 | 35 | 30 | 29 | 25 | 24 | 25 | 27 | 25 | 24 |
| sent client check_term | 6.2 | 9.4 | 8.8 | 9.5 | 8.4 | 8.3 | 9.4 | 11 | 14 | 14 | 14 |
| sent client connection | 60 | 52 | 23 | 12 | 11 | 8 | 7 | 7.5 | 9 | 5.8 | 5.2 |
| sent client gossip | 0.7 | 0.23 | 0.21 | 0.19 | 0.18 | 0.2 | 0.77 | 0.22 | 0.21 | 0.18 | 0.19 |
| sent client index | 0.2 | 0.12 | 0.087 | 0.025 | 0.068 | 0.023 | 0.018 | 0.19 | 0.072 | 0.017 | 0.04 |
| sent client locate | 32 | 17 | 4.5 | 0.45 | 1.2 | 0.2 | 0.16 | 0.2 | 0.096 | 0.075 | 0.12 |
| sent client other | 0.006 | 0.0087 | 0.0041 | 0.0058 | 0.011 | 0.0059 | 2.8 | 2.5 | 0.024 | 0.94 | 0.0086 |
| sent client ping | 21 | 32 | 14 | 7.9 | 12 | 16 | 17 | 15 | 13 | 17 | 16 |
| sent client pushed_iam | 0.05 | 0.48 | 0.49 | 0.19 | 0.29 | 0.24 | 0.2 | 1.3 | 1.5 | 0.19 | 0.39 |
| sent client relayed_writes | 18 | 6.6 | 2.3 | 0.51 | 0.49 | 0.21 | 0.19 | 0.24 | 0.27 | 0.15 | 0.18 |
| sent client route_table | 0.55 | 0.041 | 0.14 | 0.086 | 0.093 | 0.038 | 0.013 | 0.05 | 0.037 | 0.022 | 0.048 |
| sent client scan | 9.8 | 8.9 | 7.7 | 8.2 | 7.7 | 7.6 | 8.3 | 9.8 | 12 | 12 | 11 |
| sent client section | 10 | 1.5 | 0.42 | 0.24 | 0.27 | 0.19 | 0.19 | 0.21 | 0.2 | 0.19 | 0.2 |
| sent client write | 77 | 105 | 103 | 101 | 101 | 100 | 101 | 101 | 101 | 100 | 96 |
| sent node connection | 40 | 21 | 6.3 | 1.1 | 1.1 | 0.58 | 2.6 | 3.1 | 1.8 | 1.7 | 0.57 |
| sent node gossip | 138 | 189 | 159 | 146 | 154 | 115 | 107 | 103 | 55 | 73 | 59 |
| sent node handoff | 0.014 | 0.051 | 0.027 | 0.017 | 0.083 | 0.024 | 0.016 | 0.15 | 0.087 | 0.008 | 0.052 |
| sent node index | 3.2 | 2.7 | 2 | 1.6 | 1.9 | 1.6 | 0.69 | 1.4 | 1.4 | 1.1 | 1.4 |
| sent node lease | 21 | 22 | 22 | 22 | 22 | 22 | 22 | 22 | 22 | 22 | 22 |
| sent node locate | 50 | 60 | 19 | 3 | 2.3 | 1 | 0.63 | 1.1 | 0.84 | 0.58 | 0.42 |
| sent node other | 17 | 23 | 15 | 24 | 23 | 14 | 28 | 29 | 16 | 27 | 21 |
| sent node ping | 0.1 | 0.8 | 0.25 | 0.14 | 0.23 | 0.27 | 0.22 | 0.15 | 0.23 | 0.02 | 0.21 |
| sent node relayed_writes | 81 | 77 | 37 | 27 | 23 | 20 | 20 | 22 | 24 | 21 | 20 |
| sent node replication | 253 | 275 | 270 | 275 | 269 | 269 | 273 | 273 | 274 | 271 | 263 |
| sent node scan | 1.4 | 0.23 | 0.032 | 0.0025 | 0.028 | 0.00097 | 0 | 0.0054 | 0.0093 | 0.0054 | 0.0098 |
| sent node write | 1.6 | 0.88 | 0.92 | 0.38 | 0.36 | 0.17 | 0.099 | 0.22 | 0.076 | 0.12 | 0.24 |
| slow_handler_seconds_count check_term | 0.08 | 0.095 | 0.061 | 0.056 | 0.053 | 0.036 | 0.045 | 0.042 | 0.037 | 0.049 | 0.047 |
| slow_handler_seconds_count gossip | 1.5 | 1.6 | 0.7 | 0.59 | 0.61 | 0.45 | 0.47 | 0.38 | 0.26 | 0.32 | 0.38 |
| slow_handler_seconds_count index | 0.093 | 0.037 | 0.021 | 0.018 | 0.019 | 0.01 | 0.0039 | 0.012 | 0.011 | 0.0063 | 0.014 |
| slow_handler_seconds_count locate | 2.6 | 1.2 | 0.21 | 0.029 | 0.027 | 0.0097 | 0.0079 | 0.0099 | 0.0054 | 0.0054 | 0.0056 |
| slow_handler_seconds_count other | 0.086 | 0.081 | 0.023 | 0.018 | 0.019 | 0.019 | 1.5 | 0.69 | 0.13 | 1.2 | 0.0088 |
| slow_handler_seconds_count relayed_writes | 1 | 0.71 | 0.18 | 0.085 | 0.068 | 0.045 | 0.048 | 0.06 | 0.046 | 0.031 | 0.033 |
| slow_handler_seconds_count replication | 1.6 | 1.1 | 0.6 | 0.52 | 0.47 | 0.41 | 0.46 | 0.4 | 0.31 | 0.37 | 0.45 |
| slow_handler_seconds_count route_table | 0.049 | 0.049 | 0.14 | 0.084 | 0.091 | 0.037 | 0.012 | 0.052 | 0.033 | 0.025 | 0.046 |
| slow_handler_seconds_count scan | 0.52 | 0.12 | 0.048 | 0.036 | 0.038 | 0.026 | 0.044 | 0.03 | 0.035 | 0.035 | 0.036 |
| slow_handler_seconds_count section | 0.22 | 0.034 | 0.0078 | 0.002 | 0.0025 | 0.0015 | 0.002 | 0.0044 | 0.00099 | 0.00098 | 0.0014 |
| slow_handler_seconds_count write | 1 | 0.53 | 0.3 | 0.27 | 0.23 | 0.24 | 0.23 | 0.22 | 0.16 | 0.18 | 0.23 |
| tls_handshakes full | 38 | 19 | 5.7 | 1 | 1 | 0.57 | 1.9 | 2.7 | 1.1 | 0.79 | 0.55 |
| tls_handshakes resumed | 49 | 49 | 23 | 12 | 10 | 7.5 | 6.6 | 7 | 8.3 | 5.4 | 4.8 |
| write_replies_paced | 10 | 17 | 12 | 3.7 | 6.9 | 2.9 | 1.1 | 0.25 | 0 | 0.37 | 0 |
| write_requests_shed | 0.49 | 0.91 | 0.1 | 0.001 | 0 | 0 | 0 | 0 | 0 | 0.0024 | 0 |
| all servers, in 5 s: elections | 49 | 41 | 9 | 13 | 8 | 9 | 3 | 0 | 1 | 1 | 1 |
| all servers, in 5 s: handoffs_committed | 4 | 8 | 7 | 9 | 13 | 6 | 3 | 37 | 21 | 2 | 12 |
| all servers, in 5 s: leadership_transfers | 2 | 49 | 25 | 10 | 21 | 2 | 6 | 2 | 0 | 4 | 1 |
| all servers, in 5 s: placement_leadership_transfers congestion | 1 | 41 | 18 | 2 | 4 | 0 | 0 | 0 | 0 | 0 | 0 |
| all servers, in 5 s: placement_leadership_transfers leader_count | 2 | 9 | 7 | 7 | 11 | 1 | 5 | 1 | 0 | 1 | 0 |
| all servers, in 5 s: placement_leadership_transfers slowdown | 0 | 2 | 1 | 1 | 6 | 2 | 1 | 1 | 0 | 3 | 1 |
| all servers, in 5 s: placement_relieve_moves | 4 | 8 | 4 | 8 | 12 | 4 | 1 | 35 | 20 | 1 | 12 |
| all servers, in 5 s: placement_spread_moves | 0 | 0 | 3 | 1 | 1 | 2 | 2 | 2 | 1 | 1 | 0 |
