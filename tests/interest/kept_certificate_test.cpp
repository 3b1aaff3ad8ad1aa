#include "content/naming.hpp"
#include "directory/records.hpp"
#include "interest/test_application.hpp"

namespace ridgecast::interest {
namespace {

TEST(KeptCertificateTest, IsServedUnderAVersionOnlyWhileThatPlays) {
  test::TestMesh mesh;
  const std::size_t pole = mesh.add_chain(2).back();
  const std::size_t phone = mesh.add_node(NodeRole::phone);
  mesh.set_link(pole, phone);
  mesh.run_for(8s);
  const StreamPtr kept = mesh.publish_clip(0, "/site/kept", {test::make_payloads(1)});
  const StreamPtr refused = mesh.publish_clip(0, "/site/refused", {test::make_payloads(1)});
  const CertificatePtr certificate = kept->publisher;
  mesh.run_for(2s);
  const KeptRecord kept_record{directory::get_fingerprint(kept->packet)};
  for (const Revocation& revocation :
       {Revocation{certificate->public_key.get_id(), 1, {kept_record}},
        Revocation{refused->publisher->public_key.get_id(), 1}}) {
    ASSERT_TRUE(mesh.get_node(pole).get_directory().publish_record(
        sign_revocation(revocation, mesh.site).value(), {}));
  }
  mesh.run_for(5s);

  for (const std::size_t node : {pole, phone}) {
    TestApplication consumer(mesh.get_node(node));
    consumer.send_interest({make_certificate_name(kept->versioned_name)});
    consumer.send_interest({make_certificate_name(refused->versioned_name)});
    if (node == pole) consumer.send_interest({certificate->name});
    mesh.run_for(2s);
    ASSERT_EQ(consumer.data.size(), 1) << node;
    EXPECT_EQ(consumer.data[0].name, make_certificate_name(kept->versioned_name));
    EXPECT_TRUE(std::ranges::equal(consumer.data[0].content, certificate->packet));
  }
}

}  // namespace
}  // namespace ridgecast::interest
