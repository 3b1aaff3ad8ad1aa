#include <gmock/gmock.h>

#include "content/naming.hpp"
#include "directory/crew_scope.hpp"
#include "directory/records.hpp"
#include "directory/replay_offer.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ShowDocumentTest : public testing::Test {
 protected:
  ShowDocumentTest() { mesh_.run_for(5s); }

  Identity enrol_device(CrewScope scope) {
    return issue_identity(mesh_.site,
                          {KeyRole::publisher, make_scope_prefix(site_prefix_, scope), "device"},
                          mesh_.random);
  }
  std::vector<Buffer> sign_lineup(std::uint64_t sequence, const std::string& text,
                                  const Identity& signer) {
    return sign_show_document(ShowKind::lineup, site_prefix_, sequence, to_bytes(text), signer)
        .value();
  }
  void publish_records(std::span<const Buffer> records, const Identity& signer) {
    for (const Buffer& record : records) {
      ASSERT_TRUE(mesh_.get_node(nodes_[1]).get_directory().publish_record(
          record, signer.certificate->packet));
    }
    mesh_.run_for(3s);
  }
  std::vector<std::string> list_lineups() {
    std::vector<std::string> texts;
    for (const ShowDocument& document :
         mesh_.get_node(nodes_.back()).get_directory().list_show_documents(ShowKind::lineup))
      texts.emplace_back(to_string_view(document.content));
    return texts;
  }

  test::TestMesh mesh_;
  std::vector<std::size_t> nodes_ = mesh_.add_chain(3);
  ndn::Name site_prefix_ = mesh_.site.certificate->prefix;
};

TEST_F(ShowDocumentTest, ADocumentReplacesAnotherOnlyOnceItIsCompleteAndSurvivesARestart) {
  const std::string long_text = std::string(2 * kMaxShowPartSize, 'a') + "end";
  const auto first = sign_lineup(1, "first", mesh_.site);
  const auto second = sign_lineup(2, long_text, mesh_.site);
  ASSERT_EQ(second.size(), 3);
  publish_records(std::span(second).subspan(1), mesh_.site);
  publish_records(first, mesh_.site);
  EXPECT_THAT(list_lineups(), ElementsAre("first"));
  publish_records(std::span(second).first(1), mesh_.site);
  EXPECT_THAT(list_lineups(), ElementsAre(long_text));

  const Directory& directory = mesh_.get_node(nodes_[1]).get_directory();
  const std::uint64_t hash = directory.get_record_set_hash();
  publish_records(first, mesh_.site);
  EXPECT_EQ(directory.get_record_set_hash(), hash);
  mesh_.kill_node(nodes_.back());
  mesh_.start_node(nodes_.back());
  EXPECT_THAT(list_lineups(), ElementsAre(long_text));
  EXPECT_EQ(mesh_.get_node(nodes_.back()).get_directory().get_record_set_hash(), hash);
}

TEST_F(ShowDocumentTest, ARevocationRestoresTheDocumentOfAnotherSigner) {
  const ndn::Name subject = make_screen_subject(site_prefix_, NodeId{1});
  const auto publish_document = [&](std::uint64_t sequence) {
    const Identity director = enrol_device(CrewScope::director);
    publish_records(sign_show_document(ShowKind::screen, subject, sequence, {}, director).value(),
                    director);
    return director.get_id();
  };
  const auto get_sequence = [&] {
    return mesh_.get_node(nodes_.back())
        .get_directory()
        .list_show_documents(ShowKind::screen)
        .at(0)
        .sequence;
  };
  const NodeId stolen_key = publish_document(UINT64_MAX);
  publish_document(1);
  EXPECT_EQ(get_sequence(), UINT64_MAX);
  publish_records(std::array{sign_revocation({stolen_key}, mesh_.site).value()}, mesh_.site);
  EXPECT_EQ(get_sequence(), 1);
}

TEST_F(ShowDocumentTest, EachScopeSignsOnlyItsOwnRecords) {
  const Identity screen = enrol_device(CrewScope::screen);
  const ndn::Name replay = make_versioned_name(*ndn::Name::parse_uri("/site/replay/goal"), 1);
  const auto list_allowed_records = [&](const Identity& signer) {
    std::vector<std::string> names;
    const auto add_if_signed = [&](const char* name, const auto& result) {
      if (result) names.emplace_back(name);
    };
    add_if_signed("stream",
                  sign_stream({.name = get_content_name(replay), .layer_kbps = {1}}, signer));
    add_if_signed("offer", sign_show_document(ShowKind::offer, site_prefix_, 1,
                                              encode_offer({replay}), signer));
    add_if_signed("lineup", sign_show_document(ShowKind::lineup, site_prefix_, 1, {}, signer));
    add_if_signed("screen", sign_show_document(ShowKind::screen,
                                               make_screen_subject(site_prefix_, screen.get_id()),
                                               1, {}, signer));
    add_if_signed("announcement", sign_announcement({.text = "text"}, signer));
    add_if_signed("clearance", sign_clearance({}, signer));
    add_if_signed("revocation", sign_revocation({screen.get_id()}, signer));
    return names;
  };
  EXPECT_THAT(list_allowed_records(mesh_.create_publisher("/site/replay")),
              ElementsAre("stream", "offer"));
  EXPECT_THAT(list_allowed_records(mesh_.create_publisher("/site/live")), IsEmpty());
  EXPECT_THAT(list_allowed_records(*mesh_.get_config(nodes_[1]).identity), IsEmpty());
  EXPECT_THAT(list_allowed_records(enrol_device(CrewScope::safety)),
              ElementsAre("announcement", "clearance"));
  EXPECT_THAT(list_allowed_records(enrol_device(CrewScope::director)), ElementsAre("screen"));
  EXPECT_THAT(list_allowed_records(screen), ElementsAre("screen"));
  EXPECT_THAT(list_allowed_records(enrol_device(CrewScope::screen)), IsEmpty());
}

}  // namespace
}  // namespace ridgecast
