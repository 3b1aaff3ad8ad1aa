#include "directory/random_records.hpp"
#include "directory/store_fixture.hpp"

namespace ridgecast::directory {
namespace {

std::string format_store(StoreHost& host) {
  return format_directory(host.store->answer_query(CatalogQuery{}).value(),
                          host.store->get_index().list_history({})) +
         std::to_string(host.get_root_hash());
}

TEST_F(RecordStoreTest, AnyArrivalOrderGivesTheSameCatalogAndRecordSet) {
  std::set<VersionState> observed_states;
  for (int trial = 0; trial < 100; ++trial) {
    RecordGenerator generator(site, random);
    Bundle records = generator.draw_records(10 + trial / 2);
    std::string expected;
    for (int order = 0; order < 4; ++order) {
      generator.shuffle_records(records);
      StoreHost replica(site);
      // Each record is offered once, so none may depend on an earlier one for its acceptance.
      replica.store->add_records(records, KeyRole::pole);
      replica.scheduler.run_until(TimePoint(61s));
      if (order == 0) expected = format_store(replica);
      ASSERT_EQ(format_store(replica), expected) << "trial " << trial;
      replica.restart_store();
      ASSERT_EQ(format_store(replica), expected) << "trial " << trial << ", after a restart";
      for (const NameHistory& name : replica.store->get_index().list_history({})) {
        for (const VersionHistory& version : name.versions) observed_states.insert(version.state);
      }
    }
  }
  EXPECT_EQ(observed_states.size(), 6);
}

}  // namespace
}  // namespace ridgecast::directory
