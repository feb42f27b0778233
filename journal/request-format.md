# A request format that only execution decodes

Every release up to 0.3.0 stopped the venue until all four operators had upgraded. None of them changed a peer message. The cause was the request parser:
it decoded every event to find the request's class and the ends of its parts, in the frontend, on each relay, in the log and in history. One new action
made a request, and with it a whole frame or block, unreadable to an older node. Results had the same defect: one unknown record made a leaf unreadable, so new
data hid in old fields, such as a wrong owner reported as `already_registered`.

The constraints were that bytes per request and CPU per event must not grow, that all stored data must replay to the same digests, and that signed approvals
and proposal files must stay valid.

## Where the length goes

An older reader can only pass over what has a length.

| option | bytes | result |
| --- | --- | --- |
| A length and a flags byte before every event and record | +2 per event, +1 per record | Two encodings of events and leaves forever, because approvals, receipts, transfer proofs and waiting requests hash the old one. Every receipt would have to say which it has. |
| One last action, `Extension { rules_version, authorizer, payload }` | 0 | Every later action is a second-class variant inside it. It does nothing for records. |
| No length: the shard decodes up to the first unknown event, and skips the rest | 0 | A cancellation fails because of the event before it, and the SDK needs a new retry path. |
| **A length only on variants that are added later** (chosen) | 0 today, +1 for a new variant | One encoding. Old and new data have the same bytes, so there is nothing to convert. |

`open_enum.rs` adds the length by the variant's index, so the author of a new variant cannot forget it. Two details were not obvious:

- **Content must be canonical.** A skipped event is encoded into its record. postcard accepts an overlong integer, so a node that knows the action would shorten it and
  one that does not would keep it: two headers. Content that does not encode back to the same bytes therefore stays unrecognized in every release.
- **The text form could forge a receipt.** `{"unrecognized": {"index": 5, ...}}` encodes to the bytes of an ordinary record, which has no length. The Merkle proof would hold,
  while the text hid that record or moved the boundary into a string that a trader chose. Both verifiers refuse an index that has no length.

## The envelope

Tags, bots, conditions and predecessors were four recursive variants of `Action`. A thread-local bounded their nesting, the engine cloned an action at each level,
and every consumer had to remember `get_untagged`.

The first plan was a flags byte. But on the wire the wrappers already were optional prefixes in a fixed order, so only the types had to change: `Event` has an `envelope`, and
its codec reads the prefixes in a straight line. A box keeps `Event` at its size, because the pointer fills what was padding. One variant `Action::Enveloped` would have spared
133 struct literals, but `event.action` would still not have been the action.

The JSON stays nested. Flat members were tried on paper: 0.3.0 ignores unknown members of an event, so its `qcx approve` would have signed a deposit without its owner condition.

Invalid combinations, such as a bot on a withdrawal, are in history too, each with its own skip cause and work. `released_envelopes.rs` runs 3,240 of them under each of four rules versions
against digests from the engine of 0.3.0.

The change had one trap that no compiler finds: `matches!(action, Deposit { .. })` used to mean a deposit *without* a condition. One such check had just been written.

## The header

| option | result |
| --- | --- |
| Fixed-width account, shard hint and total event count, with the part table inside the payload | 5 to 7 bytes more for one event. Admission would see only one shard of a request, so a sender could hide a slow shard behind a quiet one. |
| The required rules version in the header | It fails a whole request for one event, and under encryption it would reveal the kind of order. |
| **43 fixed bytes, then the account and one entry per part** (chosen) | See the measurements. |

Format 1 has no version byte, and history holds requests with arbitrary signatures, so no bit of those was free. Its third field is a key whose length must be 32. Format 2 starts with two bytes below 128 and
a 2, which format 1 can only read as a key of 2 bytes. The price is at most 128 parts instead of 256.

The size of a part costs a byte, and the presence of `after` gives one back, because bytes that remain after the declared events imply it. `after` is also a distance now, 1 to 3 bytes instead of 8 for numbers from the clock.

A shard checks the class per event and the count per part. It does not check `lowers_risk`: that would need all parts, and a liar gains only what one dummy cancellation gives.
Admission still decodes requests of the class `Authenticated`, to verify approvals before they bypass the anonymous limit. That is a local decision, and a payload that does not decode is just anonymous.

## Crossing the activation

We expected the SDK to negotiate a format, and to sign requests again that were in flight at the activation. Instead **format 2 is valid under every rules version**. The step from 0.3.0 is a common stop anyway, so no node
that lacks the format can see it. Shards also execute format 1 forever, because history needs that. Only the frontend ends protocol 1, when the leaves become unreadable for it. The price is that
nodes cannot go back to 0.3.0 once a new client has sent a request.

`Welcome` could not gain a field, because old clients reject trailing bytes. Its version now means the earliest that the node serves, and a new `Hello` fetches the rest.

With the real programs of 0.3.0, the command line and the Python client traded on new nodes, and stopped at the activation. **Their error is poor**: "the node was silent, sent an invalid Welcome or used an
unknown epoch". They show only fixed texts. The node's `Error`, which says to upgrade, reaches only the log of a gateway or of a Rust program. A TLS alert would say "ProtocolVersion", which points at TLS, and no refusal cause fits.

## Old and new nodes together

The shard removes unsupported events from a request before it does anything else. A check beside the other skip causes was the first idea, but the first event's authorizer selects the number space of `after`,
and an old node does not know it. The same holds for the class and the approvals.

An activation of an unknown version cannot be rejected, because the upgraded nodes apply it. The engine marks itself invalid, the group assembles no further header, and the node stops.
So administrators who activate a version that no release has stop the venue until one exists. Accepting only the next version would not prevent that.

| a later release for tests | result |
| --- | --- |
| A runtime switch | The action would ship in `qcx`, and the "old" node would decode it, which is the path under test. |
| A patch on a copy of the tree | It breaks unnoticed, and rebuilds everything. |
| **The Cargo feature `next-rules`** (chosen) | No workspace member enables it, and it doubles as the example in `docs/extending.md`. |

## Room for later work

- **Flat buffers.** A header is parsed without allocating or decoding, and a part is a slice.
- **Streams and deadlines** are envelope fields. `extension` carries any that come after a release.
- **Sealing** takes a flag. Such a request has one table entry, whose shard names the group and whose count is an upper bound. The epoch, the commitment and the ciphertext are its payload. A class may be overstated,
  so a cancellation need not be visible. The digest covers all bytes under any flags; a design that hashes its tags apart must give that up, or sign them.
- **Receipts for one shard** are a new message and a new receipt format. Requests do not change.

## Not done: the recovery epoch as a field

The epoch is the sequence number divided by 10¹³. The jump must stay, because it keeps trade IDs unique. A field in `Header` would change what every stored receipt and transfer proof signs. A field in the timed leaves
would cost a byte each and miss the untimed ones, so clients would still need the division. It belongs with the next change of the header.

## Measurements

Instructions per request, counted by Cachegrind, for 0.3.0 and for format 2. The requests alternate orders and cancellations, with numbers from the clock, and the larger two have an `after`.

| step | 1 event | 8 events | 3 parts of 2 events |
| --- | --- | --- | --- |
| bytes | 134, 133 | 281, 274 | 263, 244 |
| parse, at each arrival at a node | 1,376, 669 | 4,432, 727 | 4,039, 906 |
| decode for execution | 947, 810 | 3,703, 4,168 | 3,724, 3,814 |
| encode the records | 535, 534 | 3,565, 3,571 | 2,717, 2,719 |
| sign, in the client | 114,071, 113,520 | 127,399, 123,799 | 126,765, 123,624 |
| decode the leaves, in the client | 1,070, 1,359 | 5,364, 6,992 | 4,844, 6,276 |

A node saves 400 to 850 instructions per event, and a client about 250. Decoding a record costs about 200 more, through the adapters of three open enums.
`#[inline(always)]` on all of them recovered only 33, so they stay as they are.

The whole system does not show a gain of this size. These are alternating runs of `peak` at 40,000 events/s with 100,000 resting orders, on a machine with 46 to 49% steal time. The new build also has a time in each leaf,
which explains its bytes to clients and to the disk.

| per event, seeds 1 to 3 | 0.3.0 | new |
| --- | --- | --- |
| node CPU, µs | 87.3, 88.8, 113 | 87.4, 93.1, 115 |
| generator CPU, µs | 46.0, 43.2, 58.1 | 44.9, 47.5, 57.1 |
| bytes sent by clients | 151, 155, 162 | 152, 154, 161 |
| bytes received by clients | 176, 174, 199 | 183, 186, 206 |
| events per signature | 7.11, 6.79, 6.25 | 6.87, 6.71, 6.22 |

The node's CPU is 0 to 5% higher in these runs, which is far less than the spread between them. It needs a quiet machine at the full rate.
