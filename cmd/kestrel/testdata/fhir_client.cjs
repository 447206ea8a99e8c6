// Drives two hospitals' FHIR bridges with npm's fhir-kit-client, and checks each answer with the validator of npm's fhir.
// Usage: node fhir_client.cjs URL URL
const assert = require("node:assert/strict");
const Client = require("fhir-kit-client");
const { Fhir } = require("fhir");

const [north, south] = process.argv.slice(2).map((baseUrl) => new Client({ baseUrl }));
const validator = new Fhir();
const faultsOf = (resource) =>
  validator.validate(resource, { errorOnUnexpected: true }).messages.filter((m) => m.severity === "error" || m.severity === "fatal");

async function valid(call) {
  const resource = await call;
  assert.deepEqual(faultsOf(resource), [], JSON.stringify(resource));
  return resource;
}

async function refused(status, call) {
  const { response } = await call.then(() => assert.fail("it was taken"), (error) => error);
  assert.equal(response.status, status);
  assert.equal((await valid(response.data)).resourceType, "OperationOutcome");
}

const answerOf = (resource) => Client.httpFor(resource).response;
const ifMatch = (resource) => ({ headers: { "If-Match": answerOf(resource).headers.get("ETag") } });

const resourceType = "MedicationRequest";
const subject = { reference: "Patient/77", identifier: { system: "urn:nhs", value: "SECRET-ann" } };
const searchParams = { "patient.identifier": "urn:nhs|SECRET-ann" }; // she has an HL7 message too
const medicationCodeableConcept = { coding: [{ system: "http://snomed.info/sct", code: "372756006" }], text: "Wärfarin" };
const order = (value) => ({
  resourceType, subject, medicationCodeableConcept,
  identifier: [{ system: "urn:orders", value }],
  status: "active",
  intent: "order",
  authoredOn: "2027-01-04T12:00:00+01:00",
  dosageInstruction: [{ timing: { repeat: { frequency: 1, period: 1, periodUnit: "d" } }, doseAndRate: [{ doseQuantity: { value: 2.5, unit: "mg" } }] }],
});

async function main() {
  assert.notDeepEqual(faultsOf({ ...order("1"), dose: 5 }), [], "the validator passes anything");
  assert.equal((await valid(north.capabilityStatement())).fhirVersion, "4.0.1");

  const created = await valid(north.create({ resourceType, body: order("1") }));
  const { id } = created;
  assert.equal(answerOf(created).status, 201);
  assert.equal(answerOf(created).headers.get("Location"), `${north.baseUrl}/${resourceType}/${id}/_history/1`);
  const unlessThere = { headers: { "If-None-Exist": "identifier=urn:orders|1" } };
  assert.deepEqual(await south.create({ resourceType, body: { ...order("1"), priority: "stat" }, options: unlessThere }), created);
  assert.deepEqual(await south.read({ resourceType, id }), created);

  const seen = await valid(south.search({ resourceType, searchParams }));
  assert.deepEqual(seen.entry.map((e) => e.search.mode), ["match", "match", "outcome"]);
  assert.equal(seen.entry[1].resource.status, "unknown"); // of the order that an HL7 administration mentions
  assert.match(seen.entry[2].resource.issue[0].diagnostics, /HL7v2/);
  const dispense = {
    resourceType: "MedicationDispense", subject, medicationCodeableConcept,
    status: "completed",
    authorizingPrescription: [{ reference: `${resourceType}/${id}` }],
  };
  await valid(south.create({ resourceType: dispense.resourceType, body: dispense, options: ifMatch(seen) }));
  await refused(412, north.create({ resourceType: dispense.resourceType, body: dispense, options: ifMatch(seen) }));
  assert.equal((await valid(north.search({ resourceType: dispense.resourceType, searchParams: { prescription: id, partial: true } }))).total, 1);

  await valid(south.update({ resourceType, id, body: { ...created, status: "cancelled" }, options: { headers: { ...ifMatch(created).headers, "Kestrel-User": "nurse" } } }));
  await refused(412, north.update({ resourceType, id, body: { ...created, status: "on-hold" }, options: ifMatch(created) }));
  assert.equal((await valid(north.vread({ resourceType, id, version: "1" }))).status, "active");
  const history = await valid(north.history({ resourceType, id }));
  assert.deepEqual(history.entry.map((e) => e.resource.status), ["cancelled", "active"]);

  await north.create({ resourceType, body: order("2") });
  await valid(north.update({ resourceType, searchParams: { identifier: "urn:orders|3" }, body: order("3") }));
  const numbers = [];
  let page = north.search({ resourceType, searchParams: { ...searchParams, _count: 1 }, options: { postSearch: true } });
  while (page) {
    const bundle = await valid(page);
    numbers.push(bundle.entry[0].resource.identifier?.[0].value ?? "HL7");
    page = north.nextPage({ bundle });
  }
  assert.deepEqual(numbers, ["3", "2", "1", "HL7"]);

  await refused(400, north.create({ resourceType, body: { ...order("4"), dose: 5 } }));
  await refused(422, north.create({ resourceType, body: { ...order("4"), subject: { reference: "Patient/77" } } }));
  await refused(404, north.read({ resourceType, id: "nothing" }));
  await refused(405, north.delete({ resourceType, id }));
}

main().then(() => process.exit(0));
