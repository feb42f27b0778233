Superseded by [the FIX session layer](gateway-fix-session.md), except for the message store.

# The FIX engine

## Problem

The gateway needs a maintained FIX 4.4 acceptor, and `cargo install` may need only Rust and a C compiler.

## Options

The first three were judged from their sources and READMEs, and not built.

| Crate | Finding |
| --- | --- |
| `quickfix` 0.2.2 | Needs CMake and a C++17 compiler, so FIX would be missing from the default build. |
| `easyfix-session` 0.11.13 | Enables a nightly feature, and its Logon is that of FIXT 1.1. |
| `hotfix` 0.13.0 | Initiator only. |
| `fixer` 0.11.0 | Stable Rust, acceptor, resend and gap fill. Chosen. Its README says that it is under heavy development, and it has many dependencies that cannot be disabled. |

`fixer`'s connection code ignores partial writes and has no limit on a message's size. Its parser panics
on an empty integer and on a wrong XmlDataLen. The gateway therefore does its own socket I/O, framing and
authentication, and attaches connections to the engine's sessions through channels. Only its acceptor
can run sessions. At first that acceptor got a loopback port whose validator refused every session, but
the parser runs before the validator. Now its listener callback fails, after the sessions have started.

Interoperability is tested with QuickFIX/C++ and the FIX 4.4 data dictionary.

## The message store

The engine's stores are a closed enum, and `Session::run` is private, so the gateway cannot supply one.

| Option | Result |
| --- | --- |
| The engine's file store | 2,600 to 3,300 events/s, at about 950 µs of CPU per event. Each message makes several `tokio::fs` calls. |
| The engine's memory store | Five to six times as fast, but a restart reset every session, and memory grew without bound. It was the switch `fix.in_memory_sessions` up to commit 33209ef. |
| Fork the engine | Not built: the gateway would have to maintain it. |
| `PersistMessages=N`, with numbers and messages in the order store | Chosen. It sustains 20,000 events/s at about 125 µs per event. |

The engine's callbacks assign outbound numbers. Its inbound number is restored by a Logon and a
SequenceReset on a connection without a socket. Without stored messages, it answers a ResendRequest with
one gap fill, which the socket writer expands.

An fsync before every ExecutionReport would be the second on an order's path. Reports can be derived
again from the feed, so only their sequence numbers are made durable first, 10,000 at a time. A crash
loses a report and its feed position together, and the report returns with PossResend. Any other message
waits for a group commit that includes the inbound number. Otherwise an order that the gateway had
rejected could be resent after a crash, and then execute.
