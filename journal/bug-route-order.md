# route-order: keys do not sort by route if a route contains `-`, `.` or a space (open)

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** The order is `R17-B`, `R17.2`, `R17`, `R18`, so a scan between the encoded bounds of `R17` and `R19` omits two routes. Scans of
one route are right.

**Cause:** The separator `/` sorts after those characters.

**Fix:** None for the order. It is the byte order of keys that users have stored, and the store does not know which keys came from the
codec. Three changes were considered:

- A lower separator, or escaping these characters, changes the key of an existing record, so gets and scans would miss it.
- Refusing such routes in `EncodeKey` makes stored routes such as `depot-17` unreachable, and would only hide the symptom.
- Another comparator changes the order of all other keys, and of every stored file.

The header and the manual now state the real order, and that bare route names are the bounds for several routes. Python's `decode_key`
raises `InvalidArgumentError` for the year 0000 and for an id that is not UTF-8, where it raised other exceptions.

No interface encodes bounds over several routes: `--route`, `route=` and `scan_route` take one, and are exact. Only a caller's own key bounds are affected.
Bare names are wrong too if a bound extends another route: `R17-B` to `R18` includes `R17`, and `R17` to `R17-B` omits it. The manual states that.

**Test:** `KeyCodecTest.KeysSortByRoute` is the expected failure.
