#include "security/keys.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace ridgecast {
namespace {

class KeysTest : public testing::Test {
 protected:
  SeededRandom random{1};
  PrivateKey key = PrivateKey::generate_key(random);
  PrivateKey other_key = PrivateKey::generate_key(random);
};

TEST_F(KeysTest, SignatureMatchesTheTestVectorOfRfc6979) {
  // The published example key of appendix A.2.5.
  const auto example_key = PrivateKey::decode_pem(
      "-----BEGIN EC PRIVATE KEY-----\n"
      "MDECAQEEIMmvqdhFunUWa1whV2ex1pNOUMPbNuibEnuKYisSD2choAoGCCqGSM49\nAwEH\n"
      "-----END EC PRIVATE KEY-----\n");
  EXPECT_EQ(
      fmt::format("{:02X}", fmt::join(example_key.value().sign_message(to_bytes("sample")), "")),
      "3046022100EFD48B2AACB6A8FD1140DD9CD45E81D69D2C877B56AAF991C34D0EA84EAF3716"
      "022100F7CB1C942D657C41D436C7A1B6E29F65F3E900DBB9AFF4064DC4AB2F843ACDA8");
}

TEST_F(KeysTest, VerifiesOnlyItsOwnSignaturesWithAndWithoutMemoisation) {
  const Bytes signature = key.sign_message(to_bytes("a"));
  for (int round = 0; round < 3; ++round) {
    EXPECT_TRUE(key.get_public_key().verify_signature(to_bytes("a"), signature));
    EXPECT_FALSE(key.get_public_key().verify_signature(to_bytes("b"), signature));
    EXPECT_FALSE(key.get_public_key().verify_signature(to_bytes("a"), {}));
    EXPECT_FALSE(other_key.get_public_key().verify_signature(to_bytes("a"), signature));
    enable_signature_memoisation();
  }
}

TEST_F(KeysTest, SeedAndPemEachReproduceTheKey) {
  SeededRandom same_random(1);
  const NodeId expected = key.get_public_key().get_id();
  EXPECT_EQ(PrivateKey::generate_key(same_random).get_public_key().get_id(), expected);
  EXPECT_EQ(PrivateKey::decode_pem(key.encode_pem()).value().get_public_key().get_id(), expected);
  EXPECT_FALSE(PrivateKey::decode_pem(""));
  EXPECT_FALSE(PrivateKey::decode_pem(key.encode_pem().substr(0, 100)));
}

TEST_F(KeysTest, HmacMatchesTestCase2OfRfc4231) {
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(compute_hmac({'J', 'e', 'f', 'e'},
                                                         to_bytes("what do ya want for nothing?")),
                                            "")),
            "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843");
}

TEST_F(KeysTest, OnlyBothOwnersDeriveTheSharedKey) {
  const Digest shared_key = key.derive_shared_key(other_key.get_public_key());
  EXPECT_EQ(other_key.derive_shared_key(key.get_public_key()), shared_key);
  EXPECT_NE(PrivateKey::generate_key(random).derive_shared_key(key.get_public_key()), shared_key);
}

TEST_F(KeysTest, PointOffTheCurveVerifiesNothing) {
  const ByteSpan der = key.get_public_key().get_der();
  Bytes altered(der.begin(), der.end());
  altered.back() ^= 1;
  EXPECT_FALSE(PublicKey::decode_der(altered).value().verify_signature({}, key.sign_message({})));
  EXPECT_FALSE(PublicKey::decode_der(der.first(90)));
}

}  // namespace
}  // namespace ridgecast
