# Two gateways both answered `"duplicate": false`

**Found** by a model-run test of the gateway, for a few of 10,000 orders that were sent to both at once.

**Cause.** Numbers are microseconds, so both gateways sometimes built the same event with the same tag. The feed omits the stream, which was the only difference.

**Fix.** A request's tag ends with 24 spaces and tabs that are random for each process. A call whose event has another mark gets its answer as a duplicate.

**Options.** Release 0.4.0 takes a fifth member of the JSON array for another program's tag, and ignores whitespace. Random offsets of the numbers would make them run ahead of the clock.

**Cost.** 24 bytes for each event. Two processes have the same mark once in 16 million pairs.

**Test.** `equal_events_of_two_gateways_have_one_original_answer`, and a check in every seed of that simulation.
