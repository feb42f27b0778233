# An old client stalls at a record that it cannot decode (K9)

**Found** by a review of the controls. A client of 0.1.0 takes such a leaf for an invalid proof, and waits for a better copy. It also shows the markers of trade IDs as empty orders.

**Not fixed: the defect is in released programs.** A node cannot translate the record, because the client verifies the leaf's bytes against a certified Merkle root. It cannot omit it, because
feeds have no gaps. It could raise `protocol_version`, which gives a clear error, but to every old client, including all that work today. A client does not state its release, so a node cannot be selective.

**What this release does about it.** Its new wrappers are not recorded, so feeds keep their former records. A deposit for another owner key first got its own reason for the rejection. That would have
stalled the feed of an uninvolved owner on 0.2.0, so it now uses `already_registered`. Only an account whose transfer is refunded gets records that 0.2.0 cannot decode.

**Fix for later records.** The current client had the same defect. Now a leaf with a valid proof that it cannot decode is no fault of the node. The client reads the feed and the index from the leaf's
leading fields, delivers the updates before it, and ends the subscription with `UnsupportedUpdate`. An event whose outcome is in that leaf stays unknown.

**Cost.** `ClientEvent` and `ClientError` each have a new variant.

**Test.** `feed_ends_with_an_error_at_a_record_of_a_later_release`. The suites do not build released clients.
