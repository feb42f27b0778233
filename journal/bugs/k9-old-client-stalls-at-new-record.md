# An old client stalls at a record that it cannot decode (K9)

**Found** by a review of the controls. A client of 0.1.0 takes such a leaf for an invalid proof, and waits for a better copy. It also shows the markers of trade IDs as empty orders.

**Not fixed: the defect is in released programs.** A node cannot translate the record, because the client verifies the leaf's bytes against a certified Merkle root. It cannot omit it, because
feeds have no gaps. It could raise `protocol_version`, which gives a clear error, but to every old client, including all that work today. A client does not state its release, so a node cannot be selective.

**What this release does about it.** Its new wrappers are not recorded, so feeds keep their former records. A deposit for another owner key first got its own reason for the rejection. That would have
stalled the feed of an uninvolved owner on 0.2.0, so it now uses `already_registered`. Only an account whose transfer is refunded gets records that 0.2.0 cannot decode.

**Test.** The suites do not build released clients. The current one decodes every record that exists, but would treat one of a later release in the same way, which
`known_issue_feed_stalls_at_a_record_of_a_later_release` shows.
