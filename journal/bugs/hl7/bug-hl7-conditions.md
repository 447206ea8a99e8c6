# The HL7 bridge judged conditions on too little, and looked up too much

| How it showed | Cause | Fix | Test, in `internal/tools/mllp` |
|---|---|---|---|
| An order under the mark of a delivered message was taken, though the patient had a warfarin order in JSON that no listener is shown | The mark covered every earlier entry | A delivered mark begins with `H`. It fails if the patient has an earlier entry that is not HL7, or is before where delivery began. A filtered delivery gives no mark | `TestADeliveredMarkCoversOnlyWhatWasDelivered` |
| The resend of an acknowledged conditional order got `AE`, once its entry was discarded | The condition was judged before the window was checked | It gets `AR`, as the guide says | `TestAResendThatIsOutOfSightIsNotToldThatItsConditionFailed` |
| A writer put a million entries under one patient, and other hospitals' bridges then answered `AR` to every order for that patient | Each message read the patient's whole history within one timeout | `Lookup` takes an `origin`, and passes over other hospitals' packs by their outlines. A condition reads only as far as the first entry that fails it | `TestAnotherHospitalCannotBuryAPatient`; and `TestALookupCanLeaveOutOtherHospitalsAndEndEarly` in `cmd/kestrel` |

Withholding the mark at delivery was reasoned about and not built. It needs a lookup for each message, or a table of patients that outlives a restart.

**Cost.** A listener must copy the mark as text. A conditional message takes two lookups in place of one; that was not measured.
`LookupRequest` has a new field. An `H` mark reads all of the patient's HL7 messages.
While a flood under one patient's key lasts, it still fails the bridge's own conditional appends for that patient. It ends when the key is revoked: [the floods](../keys/bug-floods-by-one-writer.md).

An independent check then got an order past an unseen one in other ways.

- **The cursor had passed messages over**, under a filter that was later taken off, or because an operator raised it. The cursor now records its filter and where the bridge left it,
  and marks start again from any change. Test: `TestADeliveredMarkCoversNothingThatTheCursorPassedOver` in `cmd/kestrel`. Cost: after such a change, a patient with an earlier entry needs `kestrel lookup`.
- **The entry that was not HL7 had been discarded, or had left the index.** An `H` mark now fails on a history that is cut short, as `Update` and `kestrel lookup` do.
  Test: `TestADeliveredMarkFailsOnAHistoryThatIsCutShort`. Cost: once the index no longer reaches position 0, every `H` mark fails, and senders need `kestrel lookup --from`.
