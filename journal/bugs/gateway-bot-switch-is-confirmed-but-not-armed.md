# A bot's switch was confirmed by another bot's event

Found by a model-run test of the gateway. Two bots got one receipt, and only one had a deadline.

**Cause.** Equal numbers and timeouts matched, because the comparison omitted the bot.

**Fix.** An event completes only the first open call of a batch, and only if number, action, ID and bot are equal.

**Test.** `call_order.test.js`, which needs a collision among 16,000 numbers to fail.
