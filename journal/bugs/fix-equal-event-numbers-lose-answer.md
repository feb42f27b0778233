# A FIX request gets no answer if another gateway uses its number (open)

Found by a model-run test that checked a record of all interfaces. One order went over FIX to one gateway, and with the same ID over REST to another. In 3 of about 19,000 such races the FIX client got no answer.
The order executed once, and the REST answer was right.

**Cause**, by reading. Event numbers start at the wall clock in microseconds, so both gateways can allocate the same one. `take_executed_call` compares the event, the ID and the bot, but not the tag's source.
The FIX call thus counts as executed and waits for the feed's report, which goes only to the REST client.

**Not fixed, and no fix was attempted.** Comparing the source too should answer the call as a repetition.

**Test.** `call_order.test.js`: "known issue: a FIX order gets a report when another gateway executes it under the same number", with equal stopped clocks.
