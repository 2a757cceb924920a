# python-huge-arguments: `timeout=inf` and `limit=2**64` raised errors that are no `rpstore.Error`

**Found by:** an independent model-run test of the Python client.

**Cause:** Neither value fits the native type, so the conversion raised `OverflowError` or `TypeError`.

**Fix:** Both are shortened to the largest value that has an effect, and a `timeout` of NaN is `invalid_argument`.

**Test:** `test_python_accepts_an_infinite_timeout_and_a_huge_limit`.
