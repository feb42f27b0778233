# The read of a listing ignores `--timeout`

**Found by** a model-run test of the clients. `qcx order --timeout 300ms` took 5.3 s on a stalled group. The fixed wait of 2
s went with [the fallback to the genesis listing](clients-outage-selects-old-listing.md).

**Test.** `command_during_a_stall_uses_the_current_listing` in `qcx/tests/cli/repetitions.rs` covers the removed fallback.
