#include "security/trust_store.hpp"

#include <gtest/gtest.h>

#include "content/sample_site.hpp"
#include "security/signed_data.hpp"

namespace ridgecast {
namespace {

class TrustStoreTest : public testing::Test, public SampleSite {
 protected:
  TrustStore trust{site.certificate};
};

TEST_F(TrustStoreTest, DecodesWhatTheSiteIssued) {
  const CertificatePtr certificate = trust.add_certificate(publisher.certificate->packet).value();
  EXPECT_EQ(certificate->role, KeyRole::publisher);
  EXPECT_EQ(certificate->prefix, parse_name("/site/live"));
  EXPECT_EQ(certificate->label, "camera");
  EXPECT_EQ(certificate->not_before, 1'700'000'000s);
  EXPECT_EQ(certificate->not_after, site.certificate->not_after);
  EXPECT_EQ(trust.find_certificate(publisher.get_id()), certificate);
}

TEST_F(TrustStoreTest, RejectsEveryAlteredByte) {
  for (std::size_t index = 0; index < publisher.certificate->packet.size(); ++index) {
    EXPECT_FALSE(trust.add_certificate(flip_bit(publisher.certificate->packet, index))) << index;
  }
}

TEST_F(TrustStoreTest, RejectsOtherIssuers) {
  const Identity other_site = create_site_identity(parse_name("/site"), 1'700'000'000s, random);
  EXPECT_FALSE(trust.add_certificate(other_site.certificate->packet));
  EXPECT_FALSE(trust.add_certificate(issue_identity(other_site, {}, random).certificate->packet));
  EXPECT_FALSE(trust.add_certificate(issue_identity(publisher, {}, random).certificate->packet));
}

TEST_F(TrustStoreTest, PoleCannotPublish) {
  const CertificatePtr pole = issue_identity(site, {}, random).certificate;
  EXPECT_FALSE(pole->can_publish(pole->prefix));
}

TEST_F(TrustStoreTest, SiteTimeExpiresCertificatesUntilItIsCorrected) {
  const Identity pole = issue_identity(site, {.not_after = 1'700'000'100s}, random);
  ASSERT_TRUE(trust.add_certificate(pole.certificate->packet));
  trust.set_site_time(1'700'000'101s);
  EXPECT_FALSE(trust.find_certificate(pole.get_id()));
  EXPECT_FALSE(trust.add_certificate(pole.certificate->packet));
  EXPECT_TRUE(trust.verify_issuer(pole.certificate->packet));
  trust.set_site_time(1'700'000'100s);
  EXPECT_TRUE(trust.find_certificate(pole.get_id()));
}

TEST_F(TrustStoreTest, EvictsTheOldestCertificateAtItsCap) {
  ASSERT_TRUE(trust.add_certificate(publisher.certificate->packet));
  for (int count = 0; count < 550; ++count) {
    const Identity pole = issue_identity(site, {.label = std::string(8000, 'x')}, random);
    ASSERT_TRUE(trust.add_certificate(pole.certificate->packet));
  }
  EXPECT_FALSE(trust.find_certificate(publisher.get_id()));
  EXPECT_TRUE(trust.find_certificate(site.get_id()));
}

TEST_F(TrustStoreTest, RejectsUnsignedBytesAfterTheSignature) {
  const Buffer packet = sign_data({parse_name("/site/a")}, site);
  const Buffer padded = ndn::Encoder()
                            .add_encoded(ndn::decode_element(packet, ndn::tlv::kData).value())
                            .add_number(128, 1)
                            .to_packet(ndn::tlv::kData);
  EXPECT_TRUE(verify_data(ndn::decode_data(packet).value(), trust));
  EXPECT_FALSE(verify_data(ndn::decode_data(padded).value(), trust));
}

}  // namespace
}  // namespace ridgecast
