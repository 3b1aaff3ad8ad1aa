#pragma once

#include "testbed/radio/model_random.hpp"
#include "testbed/radio/port.hpp"

namespace ridgecast::testbed {

/// What happened to one frame at one receiver. `unreachable`: the receiver is out of range,
/// partitioned, inactive or on another channel.
BOOST_DEFINE_ENUM_CLASS(FrameOutcome, delivered, collision, fade, independent_loss, unreachable)
inline constexpr std::size_t kFrameOutcomeCount = 5;

/// The loss process of one directed link. It is sampled only when a frame crosses the link.
struct LinkState {
  /// The other members hold until this time.
  RadioTime expiry = -kNever;
  float independent_loss = 0;
  bool is_faded = false;
  bool is_faded_at_expiry = false;
};

/// Rule 6: drifting mean loss, fades and independent loss.
class LossModel {
 public:
  LossModel(const LossSettings& settings, std::uint64_t seed) : settings_(settings), means_(seed) {}

  /// Depends only on the seed and the arguments, so all strategies see the same links.
  double compute_mean_loss(const Port& sender, const Port& receiver, RadioTime time) const;

  /// `time` must not decrease between calls for one `link`.
  void update_state(LinkState& link, const Port& sender, const Port& receiver, RadioTime time,
                    ModelRandom& random) const {
    if (time < link.expiry) return;
    link = draw_state(link, compute_mean_loss(sender, receiver, time), time, random);
  }
  FrameOutcome draw_outcome(LinkState& link, const Port& sender, const Port& receiver,
                            RadioTime time, ModelRandom& random) const {
    update_state(link, sender, receiver, time, random);
    if (link.is_faded) return FrameOutcome::fade;
    return random.draw_fraction() < link.independent_loss ? FrameOutcome::independent_loss
                                                          : FrameOutcome::delivered;
  }

  /// Returns true if `link` is too old to influence a draw at `time`.
  bool is_obsolete(const LinkState& link, RadioTime time) const;

 private:
  LinkState draw_state(const LinkState& previous, double mean_loss, RadioTime time,
                       ModelRandom& random) const;

  LossSettings settings_;
  ModelRandom means_;
};

}  // namespace ridgecast::testbed
