#pragma once

#include "content/segment_transport.hpp"
#include "directory/directory.hpp"
#include "ndn/interest.hpp"

namespace ridgecast {

class LinkLayer;

enum class FaceScope : std::uint8_t {
  host,    ///< A process on this machine, as on a Unix socket.
  remote,  ///< An untrusted client, as on a WebSocket.
};

/// The connection of one NDN application. Destruction closes it, which removes its routes and its
/// pending Interests. It must not outlive its node.
class ApplicationFace {
 public:
  virtual ~ApplicationFace() = default;
  /// Takes one Interest, Data packet or LpPacket. A malformed one is counted and dropped.
  virtual void receive_packet(ByteSpan wire) = 0;
};

/// Consumes the Interests and Data under `prefix` that arrive on a backbone face. Nothing has
/// verified them or their sender.
struct NeighborService {
  ndn::Name prefix;
  std::function<void(Neighbor sender, const ndn::Interest&)> on_interest;
  std::function<void(const ndn::Data&)> on_data;
};

/// Forwards plain Interests and Data, for stock NDN applications and forwarders.
class InterestPlane {
 public:
  /// Gets one whole packet for the application. It may drop the packet if its output is full, and
  /// must neither call into the node nor destroy the face.
  using PacketSender = std::function<void(ByteSpan wire)>;

  virtual ~InterestPlane() = default;
  /// The faces of one `client` share one face's quota of pending Interests.
  virtual std::unique_ptr<ApplicationFace> open_face(FaceScope scope, PacketSender send_packet,
                                                     std::optional<std::size_t> client = {}) = 0;
  /// Takes a frame from LinkLayer's packet handler.
  virtual void on_frame_received(Neighbor sender, const Frame& frame) = 0;
  virtual void set_neighbor_service(NeighborService service) = 0;
};

/// The parts of a node on which the plane is built. They outlive it.
struct InterestContext {
  Environment& environment;
  LinkLayer& link;
  NeighborView& neighbors;
  NextHopPolicy& next_hops;
  Directory& directory;
  SegmentTransport& transport;
  TrustStore& trust;
  /// Absent on a phone.
  const std::optional<Identity>& identity;
  std::size_t pending_limit;
};

std::unique_ptr<InterestPlane> create_interest_plane(const InterestContext& context);

}  // namespace ridgecast
