#include "testbed/driver/model_kernel.hpp"

#include <gtest/gtest.h>

namespace ridgecast::testbed {
namespace {

struct RecordingKernel final : ModelKernel {
  using ModelKernel::ModelKernel;
  void submit_frame(NodeIndex destination, Frame&& frame, AccessCategory category) override {
    submitted.add_frame(create_model_frame(destination, std::move(frame), category));
  }
  void write_full_frame(LinkAddress destination) {
    write_frame(destination, {.fragment = Buffer(Bytes(1400))}, AccessCategory::video);
  }

  DrainedFrames submitted;
};

TEST(ModelKernelTest, ReportsOnlyUnicastsAndOnlyWithTransmitStatus) {
  for (const bool has_transmit_status : {false, true}) {
    for (const LinkAddress destination : {to_link_address(1), kBroadcastAddress}) {
      RecordingKernel kernel({.has_transmit_status = has_transmit_status, .is_wireless = true});
      const SocketIndex socket = select_socket(destination, AccessCategory::video);
      kernel.write_full_frame(destination);
      EXPECT_EQ(kernel.read_outstanding_bytes(socket), 2304);
      EXPECT_EQ(kernel.release_buffers(kernel.submitted),
                has_transmit_status && destination != kBroadcastAddress);
      EXPECT_EQ(kernel.read_outstanding_bytes(socket), 0);
    }
  }
}

TEST(ModelKernelTest, WireShowsNoBacklog) {
  RecordingKernel kernel({.is_wireless = false});
  kernel.write_full_frame(kBroadcastAddress);
  EXPECT_EQ(kernel.read_outstanding_bytes(kMulticastSocket), 0);
}

}  // namespace
}  // namespace ridgecast::testbed
