# A delisted name could not be listed again

**Found** by a model-run test of the venue's controls. `admin list-pair` always derived the name `BASE-QUOTE`, so `BTC/USD` was lost after a delisting.

The command now has `--name`. The test is `delisted_pair_is_listed_again_under_any_name`.
