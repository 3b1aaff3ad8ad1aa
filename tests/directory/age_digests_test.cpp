#include "directory/age_digests.hpp"

#include <fmt/format.h>

#include "directory/store_fixture.hpp"

namespace ridgecast::directory {
namespace {

/// Two poles hold the same 400 records, whose ages differ by up to 100 ms.
class AgeDigestsTest : public RecordStoreTest {
 protected:
  AgeDigestsTest() {
    for (int index = 0; index < 400; ++index) {
      SignedRecord record =
          sign_record(describe_version(fmt::format("/site/live/{}", index), 1), publisher);
      for (StoreHost* pole : {&host, &neighbor}) {
        record.age = 1h * index + Age(random.draw_index(100));
        pole->store->add_records({record}, KeyRole::pole);
      }
      last_fingerprint = get_fingerprint(record.packet);
    }
  }

  std::vector<FingerprintRange> compare_with_neighbor() {
    SyncReply reply;
    describe_ages(*neighbor.store, {.subject = SyncSubject::age_digests}, reply);
    return list_older_ranges(*host.store, reply.child_hashes);
  }

  StoreHost neighbor{site};
  Fingerprint last_fingerprint = 0;
};

TEST_F(AgeDigestsTest, JitterAndTheDelayOfTheReplyCauseNoPull) {
  EXPECT_THAT(compare_with_neighbor(), testing::IsEmpty());
  run_for(2s);
  EXPECT_THAT(compare_with_neighbor(), testing::IsEmpty());
}

TEST_F(AgeDigestsTest, ErrorOfThreeSecondsInOneRecordSelectsItsRange) {
  neighbor.store->raise_age(last_fingerprint,
                            {neighbor.store->get_ages().get_age(last_fingerprint) + 3s});
  EXPECT_THAT(compare_with_neighbor(),
              testing::ElementsAre(FingerprintRange{}.get_child(last_fingerprint >> 57)));
  EXPECT_NE(neighbor.store->get_age_epoch(), host.store->get_age_epoch());
}

TEST_F(AgeDigestsTest, DowntimeSelectsAllRecords) {
  neighbor.scheduler.run_until(neighbor.scheduler.now() + 1s);
  EXPECT_THAT(compare_with_neighbor(), testing::ElementsAre(FingerprintRange{}));
}

}  // namespace
}  // namespace ridgecast::directory
