# A retired operator could still read all orders

**Found** by a model-run test of the operator's tools. An operator that had joined as a follower exported later trades with its retired TLS key.

**Cause.** No step removes a successor from `followers.toml`, and a source did not compare that file with the committees.

**Fix.** A source ignores a listed key that only earlier committees have. It evaluates this at each poll of the file, so an open connection ends too.

**Cost.** A former operator that should stay a follower needs a new key.

**Test.** `retired_key_is_refused_although_followers_toml_lists_it`.
