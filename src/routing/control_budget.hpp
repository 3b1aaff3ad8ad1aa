#pragma once

#include "base/environment.hpp"
#include "link/message_link.hpp"

namespace ridgecast::routing {

/// What a control message is for. As a budget runs out, the classes are refused from the last to
/// the first. All but `pause`, `background` and `coverage` keep a small quota, so that none
/// starves.
enum class ControlClass : std::uint8_t {
  reply,       ///< Probe replies and acknowledgements. Never refused: their requests were paid for.
  periodic,    ///< Hellos, route updates and publishers' records. Never refused, but paced.
  urgent,      ///< Datagrams, and probes of a publisher or after a silence report.
  record,      ///< Broadcasts of new directory records, which are not repeated if refused.
  route,       ///< Search answers, and publishers' seqno requests and urgent routes.
  pause,       ///< Pauses and other urgent airtime reports.
  exchange,    ///< Handshake replies, directory records, inventories and nearby copies.
  flood,       ///< First copies of searches, and probes after missed hellos.
  query,       ///< Requests for directory records.
  discovery,   ///< The start of a handshake, and directory summaries.
  pole_route,  ///< Seqno requests and urgent routes for poles, which are many.
  background,  ///< Further copies, and repairs.
  coverage,    ///< Datagrams of DatagramPort::coverage, which anyone can cause.
  /// Offers and receipts. They grow with the video that they move, and not with the number of
  /// nodes, so they have a share of their own. Beyond it they are `urgent`.
  custody,
};

constexpr ControlClass classify_route(bool is_to_pole) {
  return is_to_pole ? ControlClass::pole_route : ControlClass::route;
}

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
  ControlBudget(Environment& environment, MessageLink& link, bool is_pole);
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
    /// See is_paced().
    TimePoint paced_until;
    /// The time until which the share of ControlClass::custody has been spent.
    TimePoint custody_spent_until = TimePoint::min();
    /// By class, the time until which its quota has been spent.
    std::map<ControlClass, TimePoint> quota_spent_until{};
    /// The latest unicast. Others to its destination at the same time share its transmission.
    std::pair<LinkAddress, TimePoint> last_unicast{};
  };

  double get_busy_ratio(FaceId face) const { return link_.get_channel(face).recent_busy_ratio; }
  /// Returns the channel time that `bucket` must regain before it has room for `control_class`.
  static double compute_deficit(const Bucket& bucket, ControlClass control_class);
  double estimate_sender_count(FaceId face, ControlClass control_class) const;

  Environment& environment_;
  MessageLink& link_;
  std::vector<Bucket> buckets_;
};

}  // namespace ridgecast::routing
