#include "directory/random_records.hpp"
#include "durability/site_fixture.hpp"
#include "support/test_seed.hpp"

namespace ridgecast::test {
namespace {

class CatalogAgreementTest : public SiteFixture, public testing::WithParamInterface<int> {
 protected:
  std::string format_pole(std::size_t pole) {
    return directory::format_directory(list_catalog(pole, {}).value(),
                                       get_directory(pole).list_history({}));
  }
};

TEST_P(CatalogAgreementTest, PolesAgreeAfterPartitionsRestartsAndWipes) {
  build_site(6);
  // With the seed of the mesh, the first key drawn would be the site key.
  SeededRandom choices(get_test_seed(1000 + GetParam()));
  directory::RecordGenerator generator(site, choices);
  directory::Bundle records = generator.draw_records(50);
  generator.shuffle_records(records);
  const auto draw_pole = [&] { return 1 + choices.draw_index(pole_count); };
  std::size_t accepted_count = 0;
  for (const directory::SignedRecord& record : records) {
    // A pole refuses a client whose key it knows to be revoked or expired.
    if (get_directory(draw_pole()).publish_record(record.packet, record.certificate))
      ++accepted_count;
    run_for(choices.draw_duration(0s, 1s));
    const std::size_t fault = choices.draw_index(16);
    if (fault < 8) set_connected(draw_pole(), fault < 4);
    if (fault == 8) restart_node(draw_pole());
    if (fault == 9) wipe_node(draw_pole());
  }
  EXPECT_GT(accepted_count, 20);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) set_connected(pole, true);
  run_for(60s);
  const std::string expected = format_pole(1);
  for (std::size_t pole = 2; pole <= pole_count; ++pole)
    EXPECT_EQ(format_pole(pole), expected) << "pole " << pole;
}

INSTANTIATE_TEST_SUITE_P(Seeds, CatalogAgreementTest, testing::Range(0, 16));

}  // namespace
}  // namespace ridgecast::test
