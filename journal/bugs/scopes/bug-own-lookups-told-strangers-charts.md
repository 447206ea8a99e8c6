# Lookups of a hospital's own entries told it strangers' charts, with no limit

**How it showed.** A scoped key with no user looked up strangers with its own hospital as the origin. Each answer had the hashes of the keys that are linked to the stranger's.

**Cause.** Such a lookup was exempt from the limit, since its entries are all owed. Links later put the chart in every answer.

| Option | |
|---|---|
| Leave the chart out for a stranger | The hospital's first order for a linked patient would rest on half a chart |
| Count it, and refuse only linked strangers at the limit | *Busy* would then tell who has a link |
| Count it, and refuse every stranger at the limit | A key that had used its allowance in any other way could order for no new patient |
| **Count it, and also in an allowance of charts alone** | Built. These lookups are refused, for every stranger alike, only once that is used up: after 200 linked strangers, and then 2 a second |

**Test.** `TestStrangersChartsCountAgainstTheLimitEvenInLookupsOfOwnEntries`.
