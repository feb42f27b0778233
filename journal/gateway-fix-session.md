# The FIX session layer

## Problem

An outside check found that a cancel lost before a Logout was never requested again, that
`354=6|355=x|59=3` executed as IOC, and that `58=` caused an endless loop of Logout and resend. These had
one cause. The gateway could not give the `fixer` engine a store or a safe parser, so it mirrored the
engine's sequence numbers and parsed each message first. It could refuse input only with a Logout, and
could not correct the engine's own decisions. The check also found ignored fields: the gateway had a
deny list of three tags.

## Options

| Option | Result |
| --- | --- |
| Correct `fixer` from outside again | Not built. Each fix would move more of the session protocol into the wrapper. |
| Another engine | [The earlier survey](gateway-fix-engine.md) found no other acceptor for stable Rust. |
| A sans-IO acceptor of our own | Chosen. It keeps the stored records unchanged, and the lock file loses 60 packages and gains 7 for tests. |
| Validate with the complete FIX 4.4 dictionary | Not built. It would accept valid fields that the venue does not honour. An allow list answers both questions. |

## Decisions

- A fault that a resend would repeat must use its sequence number, or the session loops. An oversized
  message and a separator inside Text therefore get a Reject. Only a broken frame or header is garbled.
- Rejects are stored and resent. As gap fills they would hide that an order did not execute.
- A resend runs in steps of 256 lookups, between which input is processed. Pausing the input would be
  simpler, but would delay cancels and could deadlock two simultaneous resends.
- A reduction lowers the order's `quantity`. The closed order had lost it with `open_quantity`.
- Checking a cancel's Side showed that our own load generator sent 54=1 for every cancel.
- The tests took the data dictionary from `fixer`. The npm package `jspurefix` has it too, but brought
  130 packages, so it comes from the crate `hotfix-dictionary`.

## Results

Of the 28 cases in `fix_fields.test.js`, 25 fail on 0.1.0. The other three are the old deny list.

QuickFIX's 59 FIX 4.4 server acceptance definitions ran against a real gateway: 0.1.0 passes 39 and the
new layer 56. The definitions assume an application that echoes orders. The runner therefore added
Password and any missing OrderQty, accepted an ExecutionReport with the same ClOrdID for an echo, and
used a new client for each connection. It compared all expected fields of other messages except
BodyLength, CheckSum, times and the wording of Text, and allowed additional fields.

| Definition that fails | Why the difference stays |
| --- | --- |
| `1d_InvalidLogonBadSendingTime` | It expects a silent disconnection. The gateway first sends a Logout with the reason. |
| `19a_PossResendMessageThatHAsAlreadyBeenSent` | It expects no answer to a repeated ClOrdID. The gateway answers every repetition, which is how a client learns an outcome. |
| `21_RepeatingGroupSpecifierWithValueOfZero` | It expects the echo of a SecurityDefinition. The gateway does not support that type and sends a BusinessMessageReject. |

Speed was not measured.

## Answers to faulty input

| input | answer |
| --- | --- |
| An empty, repeated, misplaced, malformed or unsupported field, or a body above 4,096 bytes | Reject. The sequence number is used. The body of a Logout or a rejection is not checked. |
| Another application message of FIX 4.4 | BusinessMessageReject with reason 3. |
| Third-party routing in a request, such as OnBehalfOfCompID | Reject. |
| A wrong BodyLength or CheckSum | None. The next message reveals the gap, and the gateway sends a ResendRequest. |
| A wrong CompID, or a SendingTime more than 120 s from the gateway's clock | Reject and Logout. Above a gap, only the Logout. |
| A MsgSeqNum that is too low, without PossDupFlag | Logout with the expected number. A ResendRequest, or a SequenceReset without GapFillFlag, is processed instead. |
| A Logout during a resend | Logout, after the resend. |
| A Logout after a gap | Logout. The gateway requests the missing messages after the next Logon. |
| A Logon with a wrong time, sequence number or other field | Logout that names the cause. |
| A Logon with unknown CompIDs or a wrong password, or for a client that is already connected | The connection closes, and the gateway logs the cause. An engine would count a Logout in place of an unread report. |

A gateway that has no session of the client refuses a Logon whose MsgSeqNum is not 1. A restart skips up to 10,000 outbound numbers.
A long resend delays new reports and the gateway's own ResendRequest, but no request that precedes a gap.
