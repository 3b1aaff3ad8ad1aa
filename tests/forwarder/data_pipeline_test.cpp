#include "forwarder/data_pipeline.hpp"

#include "forwarder/local_fetch.hpp"
#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

class DataPipelineTest : public StageTest {
 protected:
  using Outcome = BlockAssembler::Outcome;
  static constexpr Neighbor kPole{0, LinkAddress{1}};
  static constexpr Neighbor kPhone{0, LinkAddress{2}};

  Reception receive_manifest(Neighbor sender, const Buffer& packet) {
    return pipeline.on_manifest(sender, entry.state, {entry.get_key()}, packet);
  }

  Outcome receive_packet(std::uint8_t index, const Buffer& packet) {
    return pipeline
        .on_symbol(kPole, {entry.get_key(), 0, index, 0, layout->blocks[0].packet_count}, packet)
        .outcome;
  }

  Segment segment = create_segment(0);
  bool has_valid_key = true;
  BlockAssembler assembler{store, nullptr};
  DataPipeline pipeline{environment,
                        table,
                        store,
                        assembler,
                        [](Neighbor sender) { return sender == kPole; },
                        [this](const Stream&) { return has_valid_key; },
                        false};
  LocalFetch fetch{environment, table, {.stream = stream}, [](const auto&) {}};
  PendingEntry& entry = fetch.get_entry();
};

TEST_F(DataPipelineTest, HoldsPacketsUntilTheirManifestVerifiesThem) {
  EXPECT_EQ(receive_packet(1, segment.layers[0][1]), Outcome::held);
  EXPECT_EQ(receive_packet(0, segment.layers[0][0]), Outcome::held);
  EXPECT_EQ(receive_manifest(kPole, segment.manifest->packet).outcome, Outcome::stored);
  EXPECT_EQ(entry.segment->get_held_mask(0), 0b11);
  EXPECT_EQ(receive_packet(1, segment.layers[0][1]), Outcome::duplicate);
}

TEST_F(DataPipelineTest, StoresNoAlteredPacket) {
  receive_manifest(kPole, segment.manifest->packet);
  EXPECT_EQ(receive_packet(0, flip_bit(segment.layers[0][0], 100)), Outcome::corrupt);
  EXPECT_EQ(entry.segment->get_held_mask(0), 0);
  EXPECT_EQ(environment.counters.get_value("drop.verification_failed"), 1);
}

TEST_F(DataPipelineTest, RejectsTheManifestOfAnotherSegment) {
  EXPECT_EQ(receive_manifest(kPole, create_segment(1).manifest->packet).outcome, Outcome::corrupt);
  EXPECT_EQ(store.get_byte_count(), 0);
}

TEST_F(DataPipelineTest, AcceptsAnUntrustedSenderOnlyIfItWasAsked) {
  EXPECT_EQ(receive_manifest(kPhone, segment.manifest->packet).entry, nullptr);
  entry.upstream.neighbor = kPhone;
  EXPECT_EQ(receive_manifest(kPhone, segment.manifest->packet).entry, &entry);
}

TEST_F(DataPipelineTest, AcceptsTheManifestOfAnInvalidKeyOnlyFromATrustedSender) {
  has_valid_key = false;
  entry.upstream.neighbor = kPhone;
  EXPECT_EQ(receive_manifest(kPhone, segment.manifest->packet).entry, nullptr);
  EXPECT_EQ(store.get_byte_count(), 0);
  EXPECT_EQ(receive_manifest(kPole, segment.manifest->packet).entry, &entry);
}

}  // namespace
}  // namespace ridgecast
