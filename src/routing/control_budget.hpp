#pragma once

#include "base/environment.hpp"
#include "link/message_link.hpp"

namespace ridgecast::routing {

/// What a control message is for. As a budget runs out, the classes are refused from the last to
/// the first.
enum class ControlClass : std::uint8_t {
  reply,       ///< Probe replies and acknowledgements. Never refused: their requests were paid for.
  periodic,    ///< Hellos and route updates. Never refused: their senders pace them.
  urgent,      ///< Datagrams, probes after a silence report, and seqno requests.
  route,       ///< The first copy of a retraction or of a route to a publisher.
  exchange,    ///< Handshake replies, directory records, inventories and nearby copies.
  flood,       ///< First copies of searches and records, and pauses.
  query,       ///< Requests for directory records.
  discovery,   ///< The start of a handshake, and directory summaries.
  background,  ///< Further copies, and repairs.
};

/// Returns the time for which one attempt to send `payload_size` bytes keeps the channel busy.
Duration compute_control_airtime(LinkProperties link, bool is_broadcast, std::size_t payload_size);

/// The one airtime budget of a node's control traffic, as a token bucket for each backbone face. A
/// token is channel time. A message costs its airtime times the number of nodes in interference
/// range that are expected to send one like it: all of them for a flood, and the few hops of one
/// path for an exchange between two nodes. So the sum over those nodes stays within the budget at
/// any density. The bucket fills more slowly the busier the channel is.
class ControlBudget {
 public:
  /// Also takes charge of the control messages that other modules send on `link`.
  ControlBudget(Environment& environment, MessageLink& link);
  ControlBudget(const ControlBudget&) = delete;
  ControlBudget& operator=(const ControlBudget&) = delete;
  ~ControlBudget() { link_.set_message_filter({}); }

  /// Sets the estimated number of nodes, this one included, that share the channel of `face`.
  void set_contender_count(FaceId face, double count) { buckets_[face].contender_count = count; }

  bool has_room(FaceId face, ControlClass control_class);
  /// Charges `message_count` messages of `size` bytes, unless the budget has no room for
  /// `control_class`.
  bool try_charge(Neighbor destination, std::size_t size, ControlClass control_class,
                  unsigned message_count = 1);
  /// Returns the period at which broadcasts of `size` bytes take `channel_share` of the channel, if
  /// all contenders send them.
  Duration compute_period(FaceId face, std::size_t size, double channel_share) const;
  /// Returns the time until `face` has room for `control_class`, if nothing else is sent.
  Duration estimate_wait(FaceId face, ControlClass control_class);
  /// Returns the share of the channel at which the bucket of `face` fills now.
  double get_channel_share(FaceId face) const;

 private:
  struct Bucket {
    double contender_count = 1;
    /// The channel time that has been spent and not yet refilled.
    double spent_seconds = 0;
    TimePoint refilled_at;
    /// The classes from `query` on can wait, so they spend savings no faster than the channel has
    /// idle time.
    TimePoint paced_until;
    /// The latest unicast. Others to its destination at the same time share its transmission.
    std::pair<LinkAddress, TimePoint> last_unicast{};
  };

  double get_busy_ratio(FaceId face) const { return link_.get_channel(face).recent_busy_ratio; }
  double estimate_sender_count(FaceId face, ControlClass control_class) const;

  Environment& environment_;
  MessageLink& link_;
  std::vector<Bucket> buckets_;
};

}  // namespace ridgecast::routing
