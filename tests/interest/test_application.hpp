#pragma once

#include <gmock/gmock.h>

#include "content/sample_site.hpp"
#include "interest/link_header.hpp"
#include "security/signed_data.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::interest {

using ndn::lp::NackReason;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

/// An NDN application that records what its node sends to it.
class TestApplication {
 public:
  explicit TestApplication(Node& node, FaceScope scope = FaceScope::host,
                           std::optional<std::size_t> client = {});

  void send_bytes(ByteSpan wire) { face_->receive_packet(wire); }
  void send_frame(const Frame& frame);
  void send_interest(const ndn::Interest& interest, const LinkHeader& header = {});
  /// Returns the status code and text. `extra_parameters` follow the Name in ControlParameters.
  std::string send_command(std::string_view verb, std::string_view prefix,
                           const Identity* signer = nullptr, ByteSpan extra_parameters = {});
  void close_face() { face_.reset(); }

  std::vector<ndn::Interest> interests;
  std::vector<ndn::Data> data;
  std::vector<NackReason> nacks;
  Bytes last_pit_token;

 private:
  void record_packet(ByteSpan wire);

  std::unique_ptr<ApplicationFace> face_;
};

}  // namespace ridgecast::interest
