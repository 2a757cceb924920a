# route-order: Key bounds over several routes omitted or included routes with `-`, `.` or a space (fixed)

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** The order is `R17-B`, `R17.2`, `R17`, `R18`, so a scan between the encoded bounds of `R17` and `R19` omits two routes. Bare names are wrong too if a bound
extends another route: `R17-B` to `R18` includes `R17`.

**Cause:** The separator `/` sorts after those characters, and no interface could select several routes.

**Fix:** `ScanOptions::routes` takes a list or an interval, with times. `RouteFilter` turns it into key ranges for every interface. An interval is the key range between the
names, corrected for each route that is a prefix of a bound and is followed there by a byte below `/`. The ranges become the first segments of one scan, so limits,
reverse order, streams, hedges and the read budget needed no change. One scan per route would have needed each of them again.

- Keys without a route lie between those of an interval. A scan drops them, and `erase-range` looks up each route and erases its prefix.
- An interval does not know its routes, so it cannot ask for only their times. It cuts the time bounds out of each segment that starts inside a route, which skips the
  buckets of other times. The first version skipped only up to `since`; a new client then read 103 of 200 buckets for 4 records.
- A new client sends one request for each listed route, up to 512 at once, until it has an image. Of 3 million records on three busy nodes, 20,000 on 1,000 routes took 768 requests
  and 93 ms as a list, and 16 requests and 82 ms as an interval (one run each).

The order of the keys stays, because it is the byte order of what users have stored:

- A lower separator, or escaping these characters, changes the key of an existing record, so gets and scans would miss it.
- Refusing such routes in `EncodeKey` makes stored routes such as `depot-17` unreachable.
- Another comparator changes the order of all other keys, and of every stored file.

**Tests:** `RouteFilterTest` and `RouteScanTest` compare seeded selections with a model. `tests/cluster/test_several_routes.py` covers each interface.
