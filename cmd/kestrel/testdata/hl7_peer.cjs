// Sends an order to a bridge with node-hl7-client, for each line of standard input, and listens with node-hl7-server.
// It prints the port that it listens on, each acknowledgement, and each message that is delivered.
const { Client, Message } = require("node-hl7-client");
const { Server } = require("node-hl7-server");
const { createInterface } = require("node:readline");

const bridgePort = Number(process.argv[2]);
const say = (message, ...fields) => console.log(message, ...fields.map(String));

const listener = new Server({ bindAddress: "127.0.0.1" }).createInbound({ port: 0 }, async (request, response) => {
  say("delivered", request.getMessage().get("RXE.2"));
  await response.sendResponse("AA");
});
listener.on("listen", () => say("listening", listener._socket.address().port)); // the library has no call for its port

const sender = new Client({ host: "127.0.0.1" }).createConnection({ port: bridgePort }, (response) => {
  const ack = response.getMessage();
  say("answered", ack.get("MSA.1"), ack.get("MSA.2"));
});

createInterface({ input: process.stdin }).on("line", (drug) => {
  const segments = [`MSH|^~\\&|CPOE|NORTH|PHARMACY|SOUTH|20270104120000||RDE^O11^RDE_O11|${drug}|P|2.5`, "PID|1||943^^^NHS^NH", `RXE||${drug}`];
  sender.sendMessage(new Message({ text: segments.join("\r") }));
});
