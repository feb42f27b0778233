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

Its stores are a closed enum, so the gateway cannot supply a faster one; see
[gateway-latency.md](gateway-latency.md). Interoperability is tested with QuickFIX/C++ and the FIX 4.4
data dictionary.
