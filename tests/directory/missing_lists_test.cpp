#include "directory/store_fixture.hpp"

namespace ridgecast::directory {
namespace {

using MissingListsTest = RecordStoreTest;

// It is expected to fail: see tests/open_bugs.cmake.
TEST_F(MissingListsTest, RevocationStopsAClipThatArrivedJustAfterItsCutoff) {
  run_for(21s);
  add_stream(describe_version("/site/live/late", 1));
  run_for(39s);
  // The cutoff is at 20 s.
  const Revocation revocation{
      .key_id = publisher.get_id(), .generation = 1, .prerequisite_count = 1, .cutoff_delay = 40s};
  host.store->add_records({{sign_revocation(revocation, site).value()}}, KeyRole::pole);
  run_for(10s);
  EXPECT_EQ(get_status("/site/live/late").state, VersionState::untrusted);
}

}  // namespace
}  // namespace ridgecast::directory
