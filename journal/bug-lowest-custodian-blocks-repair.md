# A lowest custodian that could not supply video blocked its repair

A model that read the code at 82b5ee6 predicted it, and another reproduced it with stalled reads. The spare pole got nothing in 130 s beside a healthy custodian.

**Cause.** The others defer to the lowest identifier while it answers, and a pole fetched only from the offerer.

**Fix.** A pole tries each holder that the offer names. After a timeout it does so only for a custodian's offer, since a publisher's timeouts mean a full channel.

**Test.** `RepairTest.CopyComesFromAnotherCustodianIfTheLowestCannotSupplyIt`; the case `stalled_lowest_custodian_blocks_repair`.
