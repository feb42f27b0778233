# The audit passed over a changed record

Found by a model-run test of the venue. After one flipped bit in an open segment, the audit and the export ended before that
record with exit code 0.

**Cause.** The scan of an open segment took the first frame that did not verify for the end.

**Fix.** What follows the last intact record must be padding, the table, or the start of a frame that extends beyond the file.
Anything else is a damaged record, which a read-only store counts as its last height. A size field that points beyond the file is
damage if the next frame follows, or if the checksum matches the actual size.

**Rejected.** A restart could keep the intact records behind the damage. It would have to find frames by their checksums, and a
client can put such a frame into a request. So it seals the prefix and fetches the rest from its peers. **Cost.** A write that a
power loss has torn can fail an audit or a backup until the node has started again.

**Test.** `qcx-storage`, `history`: both tests, at every byte offset.
