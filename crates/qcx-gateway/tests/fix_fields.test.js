/** Each field of a FIX request is honoured or rejected, and no message is skipped. */

import assert from "node:assert/strict";
import { text as readText } from "node:stream/consumers";
import { mock, test } from "node:test";
import { FixClient } from "./fix_client.js";
import { BUYER, SELLER, Venue, encodeFixMessage } from "./harness.js";

const TARGET = "55=BTC-USD|54=2";
const ORDER = `${TARGET}|40=2|44=100|38=1`;

test("FIX requests execute as the client wrote them", async (context) => {
  const venue = await Venue.start(context);
  const getStatus = async (id) =>
    (await venue.sendRequest(SELLER, "GET", `orders/client:${id}`)).status;
  const runCase = (name, run) =>
    context.test(name, async (subtest) => {
      const openClient = () => {
        const client = new FixClient(venue);
        subtest.after(() => client.socket.end() && client.waitUntilClosed());
        return client;
      };
      const client = openClient();
      await client.assertLogon("141=Y", "35=A");
      await run(client, openClient);
    });

  await runCase(
    "a cancel that was lost before a Logout is requested",
    async (first, openClient) => {
      await first.assertExchange("D", `34=2|11=lost|${ORDER}`, "150=0");
      await first.assertExchange("5", "34=4", "35=5");
      await first.waitUntilClosed();
      const second = openClient();
      await second.assertLogon("34=5", "35=A", "35=2|7=3|16=0");
      await second.assertExchange(
        "F",
        `34=3|43=Y|122=20200101-00:00:00|11=c|41=lost|${TARGET}`,
        "150=4",
      );
      assert.equal(await getStatus("lost"), "cancelled");
    },
  );

  await runCase("a Logon with an old SendingTime gets the reason", async (first, openClient) => {
    await first.assertExchange("5", "34=2", "35=5");
    await first.waitUntilClosed();
    mock.timers.enable({ apis: ["Date"], now: Date.now() - 600_000 });
    const logon = encodeFixMessage("A", `34=3|98=0|108=30|554=${first.token}`);
    mock.timers.reset();
    const { socket } = openClient();
    socket.write(logon);
    assert.match(await readText(socket), /35=5.*SendingTime/);
  });

  await runCase("a data field's content stays text", async (client) => {
    await client.assertExchange("D", `11=text|${ORDER}|354=6|355=x|59=3`, "150=0");
    assert.equal(await getStatus("text"), "open");
    await client.assertExchange("D", `212=6|213=x|59=3|11=xml|${ORDER}`, "150=0");
    assert.equal(await getStatus("xml"), "open");
  });

  await runCase("an empty value gets a Reject and uses its sequence number", async (client) => {
    await client.assertExchange("D", `11=empty|${ORDER}|58=`, "35=3|45=2|371=58|373=4");
    await client.assertExchange("D", `11=empty|${ORDER}`, "150=0");
  });

  await runCase("a reduced order is cancelled with its reduced OrderQty", async (client) => {
    await client.assertExchange("D", `11=large|${TARGET}|40=2|44=100|38=10`, "150=0|38=10");
    await venue.sendRequest(SELLER, "POST", "orders/client:large/reduce", {
      client_order_id: "reduce",
      quantity: "3",
    });
    await client.assertExchange(
      "F",
      `11=c2|41=large|${TARGET}`,
      "150=D|38=7|151=7",
      "150=4|38=7|151=0",
    );
    await client.assertExchange("H", `11=large|${TARGET}`, "150=I|39=4|38=7");
  });

  await runCase("a request must describe its target correctly", async (client) => {
    // The first cancel arrives while its target is in flight.
    await venue.pauseNodes(0, 1);
    client.sendMessage("D", `11=target|${ORDER}`);
    client.sendMessage("F", "11=c3|41=target|55=BTC-USD|54=1");
    const isQueued = client.assertExchange("1", "112=x", "35=0");
    await isQueued.finally(() => [0, 1].forEach((index) => venue.signalNode(index, "SIGCONT")));
    const [order] = await client.assertAnswers("150=0", "35=9|434=1|39=0");
    for (const fields of ["55=ETH-USD|54=2", "55=X|54=2", "55=BTC-USD|54=1", `${TARGET}|37=0-1`]) {
      await client.assertExchange("F", `11=c3|41=target|${fields}`, "35=9|434=1|39=0");
      await client.assertExchange(
        "G",
        `11=c3|41=target|${fields}|40=2|44=101|38=1`,
        "35=9|434=2|39=0",
      );
      await client.assertExchange("H", `11=target|${fields}`, "35=j|372=H|380=0");
    }
    assert.equal(await getStatus("target"), "open");
    await client.assertExchange("F", `11=c3|41=target|${TARGET}|37=${order[37]}|38=1`, "150=4");
  });

  const unsupportedFields = [
    "168=22000101-00:00:00",
    `1=${BUYER}`,
    "15=USD",
    "48=x",
    "63=3",
    "100=X",
    "110=1",
    "111=1",
    "152=5",
    "167=FUT",
    "210=1",
    "211=1",
    "389=1",
    "423=1",
    "432=22000101",
    "847=1",
    "854=1",
    "5000=x",
    "453=1|448=other|452=24",
  ];
  for (const [index, field] of unsupportedFields.entries()) {
    await runCase(`an order with ${field} is rejected`, async (client) => {
      const tag = parseInt(field.split("|").at(-1));
      await client.assertExchange("D", `11=u${index}|${ORDER}|${field}`, `35=3|371=${tag}`);
      assert.equal(await getStatus(`u${index}`), undefined);
    });
  }

  await runCase("an order on behalf of another firm is rejected", (client) =>
    client.assertExchange("D", `115=other|11=routed|${ORDER}`, "35=3|371=115|128=other"),
  );

  await runCase("a mass cancel with a filter that is not applied is rejected", async (client) => {
    const parties = "453=2|448=desk|447=D|452=1|448=trader|447=D|452=11|802=1|523=x|803=1";
    const labels = `1=${SELLER}|21=1|60=20200101-00:00:00.123456|168=20200101-00:00:00|58=a=b|${parties}`;
    await client.assertExchange("D", `11=kept|${ORDER}|${labels}`, "150=0");
    for (const filter of ["55=ETH-USD", "54=1", "336=X", `1=${BUYER}`]) {
      await client.assertExchange("q", `11=m|530=7|${filter}`, "35=3");
    }
    assert.equal(await getStatus("kept"), "open");
  });
});
