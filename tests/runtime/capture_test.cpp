#include <gmock/gmock.h>

#include "base/random.hpp"
#include "runtime/monitor_frame.hpp"
#include "support/monitor_frames.hpp"
#include "support/test_seed.hpp"

namespace ridgecast {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr LinkAddress kLocalAddress{0x0200'00ff'fe00'0009};
const CaptureRules kOpenRules{{}, kLocalAddress, MeshPacket{}.port};

std::vector<Bytes> parse_payloads(const Bytes& frame) {
  std::vector<Bytes> payloads;
  for (const CapturedDatagram& datagram : parse_monitor_frame(frame))
    payloads.emplace_back(datagram.payload.begin(), datagram.payload.end());
  return payloads;
}

TEST(MonitorFrameTest, ParsesEveryHeaderLayout) {
  Bytes long_radiotap_header(300);
  boost::endian::store_little_u16(&long_radiotap_header[2], long_radiotap_header.size());
  KernelFilter filter(kOpenRules);
  for (const MonitorFrameLayout& layout :
       std::vector<MonitorFrameLayout>{{},
                                       {.radiotap_header = long_radiotap_header},
                                       {.frame_control_flags = 0x8b},
                                       {.has_checksum = true},
                                       {.frame_control_flags = 0x83, .is_amsdu = true}}) {
    for (std::uint8_t address_count = 0; address_count <= 2; ++address_count) {
      const Bytes frame = encode_monitor_frame({{LinkAddress{7},
                                                 LinkAddress{8},
                                                 kOpenRules.port,
                                                 {1, 2, 3},
                                                 17,
                                                 kLinkLocalPrefix,
                                                 address_count}},
                                               layout);
      const auto datagrams = parse_monitor_frame(frame);
      ASSERT_EQ(datagrams.size(), 1);
      EXPECT_EQ(datagrams[0].sender, LinkAddress{7});
      EXPECT_EQ(datagrams[0].addressee, LinkAddress{8});
      EXPECT_EQ(datagrams[0].port, kOpenRules.port);
      EXPECT_THAT(datagrams[0].payload, ElementsAre(1, 2, 3));
      EXPECT_TRUE(filter.accepts_frame(frame));
    }
  }
}

TEST(MonitorFrameTest, ParsesEachUdpSubframeOfAnAmsdu) {
  const Bytes frame = encode_monitor_frame({{.payload = {1}},
                                            {.payload = {9, 9}, .protocol = 58},
                                            {.payload = {2, 2}, .extension_address_count = 2},
                                            {.payload = {3, 3, 3}}},
                                           {.is_amsdu = true, .has_checksum = true});
  EXPECT_THAT(parse_payloads(frame), ElementsAre(Bytes{1}, Bytes{2, 2}, Bytes{3, 3, 3}));
}

TEST(MonitorFrameTest, IgnoresATruncatedFrame) {
  for (const bool is_amsdu : {false, true}) {
    Bytes frame = encode_monitor_frame({{.payload = {1, 2, 3}}}, {.is_amsdu = is_amsdu});
    while (!frame.empty()) {
      frame.pop_back();
      EXPECT_THAT(parse_payloads(frame), IsEmpty()) << frame.size();
    }
  }
}

TEST(MonitorFrameTest, IgnoresAFrameWithAWrongFrameCheckSequence) {
  // Two presence bitmaps, padding, the timestamp and the flags.
  Bytes header{0, 0, 25, 0, 3, 0, 0, 0x80, 0, 0, 0, 0};
  header.resize(24, 0x40);
  header.push_back(0x10);
  EXPECT_EQ(parse_payloads(encode_monitor_frame({{}}, {header})).size(), 1);
  header.back() |= 0x40;
  EXPECT_THAT(parse_payloads(encode_monitor_frame({{}}, {header})), IsEmpty());
}

TEST(MonitorFrameTest, ParserAndKernelIgnoreOtherTraffic) {
  Bytes beacon = encode_monitor_frame({{}});
  beacon[8] = 0x80;
  Bytes ipv4_frame = encode_monitor_frame({{}});
  *std::ranges::find(ipv4_frame, 0x86) = 0x08;
  KernelFilter filter(kOpenRules);
  for (const Bytes& frame : {beacon, ipv4_frame, encode_monitor_frame({{.protocol = 6}}),
                             encode_monitor_frame({{.source_prefix = 0x2001ULL << 48}}),
                             // A broadcast, a fragment and an encrypted frame.
                             encode_monitor_frame({{}}, {.frame_control_flags = 0x02}),
                             encode_monitor_frame({{}}, {.frame_control_flags = 0x07}),
                             encode_monitor_frame({{}}, {.frame_control_flags = 0x43})}) {
    EXPECT_THAT(parse_payloads(frame), IsEmpty());
    EXPECT_FALSE(filter.accepts_frame(frame));
  }
}

TEST(CaptureProgramTest, RejectsTheNodesOwnTrafficAndOtherPorts) {
  KernelFilter filter(kOpenRules);
  EXPECT_TRUE(filter.accepts_frame(encode_monitor_frame({{}})));
  EXPECT_FALSE(filter.accepts_frame(encode_monitor_frame({{.sender = kLocalAddress}})));
  EXPECT_FALSE(filter.accepts_frame(encode_monitor_frame({{.addressee = kLocalAddress}})));
  EXPECT_FALSE(filter.accepts_frame(encode_monitor_frame({{.port = 9}})));
}

TEST(CaptureProgramTest, SelectsAnAmsduByItsSenderAlone) {
  KernelFilter filter({{{LinkAddress{1}}, {{0xff}}}, kLocalAddress, kOpenRules.port});
  EXPECT_TRUE(filter.accepts_frame(encode_monitor_frame({{.port = 9}, {}}, {.is_amsdu = true})));
  EXPECT_FALSE(
      filter.accepts_frame(encode_monitor_frame({{.sender = LinkAddress{3}}}, {.is_amsdu = true})));
}

TEST(CaptureProgramTest, KernelPassesExactlyWhatTheFilterAccepts) {
  SeededRandom random(get_test_seed());
  // Addresses and fields come from small sets, so that many differ in one half or one byte.
  const auto draw_address = [&] {
    return LinkAddress{(0xfe00'0000 + std::uint64_t{random.draw_index(3)}) << 32 |
                       (0xfe00'0000 + random.draw_index(3))};
  };
  const auto draw_bytes = [&](std::size_t min_size, std::size_t max_size) {
    Bytes bytes(min_size + random.draw_index(max_size - min_size + 1), 0xfd);
    for (int count = 0; count < 2 && !bytes.empty(); ++count)
      bytes[random.draw_index(bytes.size())] = 0xfd - random.draw_index(2);
    return bytes;
  };
  std::array<unsigned, 2> result_counts{};
  for (int filter_count = 0; filter_count < 300; ++filter_count) {
    CaptureRules rules{{}, draw_address(), kOpenRules.port};
    CaptureFilter& filter = rules.filter;
    std::generate_n(std::back_inserter(filter.senders), random.draw_index(8), draw_address);
    std::generate_n(std::back_inserter(filter.field_prefixes), random.draw_index(12),
                    [&] { return draw_bytes(filter_count % 20, CaptureFilter::kMaxPrefixSize); });
    KernelFilter kernel_filter(rules);
    for (int frame_count = 0; frame_count < 100; ++frame_count) {
      const Bytes fields = draw_bytes(0, 30);
      const MeshPacket packet{draw_address(), draw_address(), rules.port,
                              encode_payload(fields, 700 * random.draw_index(3))};
      const bool is_expected =
          packet.sender != rules.local_address && packet.addressee != rules.local_address &&
          filter.accepts_sender(packet.sender) && filter.accepts_fields(fields);
      ASSERT_EQ(kernel_filter.accepts_frame(encode_monitor_frame({packet})), is_expected)
          << "filter " << filter_count << ", frame " << frame_count;
      ++result_counts.at(is_expected ? 1 : 0);
    }
  }
  EXPECT_THAT(result_counts, ::testing::Each(::testing::Gt(3000)));
}

}  // namespace
}  // namespace ridgecast
