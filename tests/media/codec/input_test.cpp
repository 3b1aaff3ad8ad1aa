#include "media/codec/input.hpp"

#include <gtest/gtest.h>

#include "runtime/failure.hpp"

namespace ridgecast::media {
namespace {

TEST(InputTest, AnSrtPassphraseIsPassedUnchanged) {
  for (const std::string passphrase :
       {"long+secret1", "100% a%20b/#?", "rock&roll=", "mode=caller"}) {
    EXPECT_EQ(
        resolve_input("srt://127.0.0.1:1", {{"passphrase", passphrase}}).options.at("passphrase"),
        passphrase);
  }
  for (const std::string passphrase :
       {"long+secret1", "100% a%20b/#?", "rock&roll 1", "mode=caller"}) {
    const Input input = resolve_input("srt://127.0.0.1:1?passphrase=" + passphrase + "&latency=9");
    EXPECT_EQ(input.options.at("passphrase"), passphrase);
    EXPECT_EQ(input.url, "srt://127.0.0.1:1?latency=9");
    EXPECT_EQ(input.kind, InputKind::listener);
  }
  EXPECT_THROW(resolve_input("srt://127.0.0.1:1", {{"passphrase", "short"}}), Failure);
}

}  // namespace
}  // namespace ridgecast::media
