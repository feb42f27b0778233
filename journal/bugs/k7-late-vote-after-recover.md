# A late vote after `qcx recover` (K7)

A model-run safety review suspected that a survivor could commit an abandoned block, if votes from before the loss of two disks reached it after the group had resumed.
`votes_from_before_two_lost_disks_commit_no_abandoned_block` delivers such votes at six views on 24 seeds, and has never failed. No code changed, for this reason:

1. Late messages commit a block B only as three order votes for B, or as a QC of its child in the next view. Either includes a survivor's statement.
2. That survivor held B's QC when it signed, and had not timed out of a later view. Its disk is intact, so each of its later timeouts reports at least that QC.
3. Until the fourth replica rejoins, every new certificate has both survivors' signatures. An old one has at least one survivor's, and obeyed the voting rules with the two lost replicas.
   So every pair of quorums still shares a replica that remembers what it signed, and no certified block above B's view conflicts with B.
4. The fourth replica rejoins by the ordinary rule, above every view in which it may have voted.

This is an argument, not a model check: the model has no lost disks.
