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

TEST(InputTest, AListenerAcceptsOnlyValidOptionsOfItsProtocol) {
  const std::string srt = "srt://127.0.0.1:1";
  const std::string rtmp = "rtmp://127.0.0.1:1/live/key";
  EXPECT_NO_THROW(resolve_input(srt, {{"latency", "200000"},
                                      {"transtype", "live"},
                                      {"streamid", "camera"},
                                      {"fflags", "+genpts"},
                                      {"scan_all_pmts", "1"}}));
  EXPECT_NO_THROW(resolve_input(
      rtmp, {{"rtmp_buffer", "100"}, {"recv_buffer_size", "65536"}, {"flv_metadata", "true"}}));
  EXPECT_THROW(resolve_input(srt, {{"rtsp_transport", "tcp"}}), Failure);
  EXPECT_THROW(resolve_input(srt, {{"video_size", "640x360"}}), Failure);
  EXPECT_THROW(resolve_input(srt, {{"probesize", "1"}}), Failure);
  EXPECT_THROW(resolve_input(rtmp, {{"passphrase", "0123456789ab"}}), Failure);
  EXPECT_THROW(resolve_input(rtmp, {{"rtmp_buffer", "abc"}}), Failure);
}

}  // namespace
}  // namespace ridgecast::media
