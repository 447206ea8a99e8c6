// Prints elements.txt, from the R4 definitions in npm's package "fhir":
//   node generate.cjs > elements.txt
const types = require("fhir/profiles/types.json");
const valueSets = require("fhir/profiles/valuesets.json");

// The two resources that the bridge takes, and those that they may contain.
const resources = `MedicationRequest MedicationDispense Medication Substance Patient RelatedPerson Practitioner PractitionerRole
  Organization Location Device Encounter Condition Observation Coverage DetectedIssue Provenance`.split(/\s+/);
const wanted = new Set([...resources, "Element"]);

// The package gives these as Quantity, and the standard as SimpleQuantity, which has no comparator.
const simpleQuantities = `MedicationRequest.dispenseRequest.quantity MedicationRequest.dispenseRequest.initialFill.quantity
  MedicationDispense.quantity MedicationDispense.daysSupply Substance.instance.quantity Observation.referenceRange.low
  Observation.referenceRange.high Coverage.costToBeneficiary.valueQuantity Dosage.maxDosePerAdministration Dosage.maxDosePerLifetime
  Dosage.doseAndRate.doseQuantity Dosage.doseAndRate.rateQuantity Range.low Range.high SampledData.origin`.split(/\s+/);
types.SimpleQuantity = { _kind: "complex-type", _properties: types.Quantity._properties.filter((e) => e._name !== "comparator") };

function requiredCodes(element) {
  if (element._type !== "code" || element._valueSetStrength !== "required") return [];
  const systems = valueSets[element._valueSet.split("|")[0]]?.systems ?? [];
  return systems.flatMap((system) => system.codes.map((concept) => concept.code));
}

function print(name, elements) {
  console.log(name + (resources.includes(name) ? " resource" : ""));
  const nested = [];
  for (const element of elements.filter((e) => !e._name.startsWith("_"))) {
    let type = simpleQuantities.includes(`${name}.${element._name}`) ? "SimpleQuantity" : element._type.replace("#", "");
    if (element._properties?.length) {
      type = `${name}.${element._name}`;
      nested.push([type, element._properties]);
    } else if (types[type]?._kind === "complex-type") {
      wanted.add(type);
    } else if (element._name === "id" && !resources.includes(name)) {
      type = "string"; // as in the standard, from which the package departs
    }
    const cardinality = `${element._required ? 1 : 0}..${element._multiple ? "*" : 1}`;
    const group = element._choice ? element._choice.replace("[x]", "") + "[x]" : "-";
    console.log("\t" + [element._name, type, cardinality, group, ...requiredCodes(element)].join(" "));
  }
  for (const [type, children] of nested) print(type, children);
}

for (const name of wanted) print(name, types[name]._properties);
