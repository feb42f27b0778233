# The size of a gateway's sealed request revealed a cancellation

**Found** by a model-run test of sealing: orders had 530 bytes, and cancellations 306.

**Cause.** The padding depends on whether an event has a tag, and only cancellations and the dead-man switch can lack one.

**Fix.** The gateway sets `ClientConfig::pads_for_tags`, so each of its events is padded like a tagged one.

**Options.** Padding every client so would multiply the size of a plain event by nine.

**Cost.** 224 more bytes for each event without an ID.

**Test.** `size_hides_a_missing_tag_if_the_client_pads_for_tags`.
