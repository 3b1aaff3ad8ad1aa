#include "forwarder/flow.hpp"

#include "forwarder/layer_value.hpp"

namespace ridgecast {
namespace {

constexpr Duration kFlowLifetime = 6s;
/// A flow with no request for this long has probably ended, and no longer counts as load.
constexpr Duration kFlowIdleTime = kSegmentDuration + 1500ms;
/// A brief excess is absorbed by the viewers' buffers.
constexpr unsigned kMaxUnpaidCount = 4;
/// The neighbours drop layers too, and their reports take a moment to show it.
constexpr Duration kMinDropInterval = 3s;
constexpr Duration kMinRaiseDelay = 2s;
constexpr Duration kMaxRaiseDelay = 20s;
/// The time until viewers request a layer that has just been offered.
constexpr Duration kRaiseTakeUpTime = 5s;

}  // namespace

Flow::Flow(ForwarderContext& context, ChannelBudget& budget, StreamPtr stream, bool is_for_pole)
    : context_(context),
      budget_(budget),
      stream_(std::move(stream)),
      is_for_pole_(is_for_pole),
      created_at_(context.now()),
      raise_delay_(kMinRaiseDelay) {}

void Flow::record_request(Neighbor requester, const BlockRequest& request) {
  const TimePoint now = last_request_at_ = context_.now();
  const bool is_phone = requester.address == kBroadcastAddress;
  if (request.is_initial() && !request.is_urgent) {
    if (is_phone) phones_.add_amount(request.viewer_count);
    requested_layer_count_.add_sample(request.playback_layer_count, now);
  }
  LayerBids bids = request.bids;
  if (is_phone) bids.fill(static_cast<float>(std::max(phones_.get_rate(), 1.0)));
  requester_bids_.set_bids(requester, bids, now);
  bids_ = requester_bids_.sum_bids(now);
}

void Flow::record_copy(double frame_seconds, unsigned available_layer_count) {
  frame_seconds_.add_amount(frame_seconds);
  available_layer_count_.add_sample(available_layer_count, context_.now());
  // A pole raises its request without another admission.
  if (is_for_pole_) requested_layer_count_.add_sample(available_layer_count, context_.now());
}

void Flow::advance_interval() {
  phones_.advance_interval();
  frame_seconds_.advance_interval();
}

void Flow::set_first_ceiling(unsigned moved_layer_count) {
  if (context_.now() - created_at_ < kFlowIdleTime) offer_layers(moved_layer_count);
}

void Flow::drop_unpaid_layer() {
  const TimePoint now = context_.now();
  const unsigned used_count = get_used_layer_count();
  if (used_count == 1 || compute_surplus(used_count, used_count) > 0) {
    unpaid_count_ = 0;
    raise_delay_ = std::max(raise_delay_ - SegmentRate::kInterval / 8, kMinRaiseDelay);
    return;
  }
  if ((++unpaid_count_ < kMaxUnpaidCount && !budget_.is_overloaded()) || now < next_drop_at_)
    return;
  ceiling_ = used_count - 1;
  budget_.record_change(get_airtime(ceiling_) - get_airtime(used_count));
  next_drop_at_ = now + kMinDropInterval;
  next_raise_at_ = now + context_.environment.random.draw_duration(raise_delay_, 2 * raise_delay_);
  raise_delay_ = std::min(3 * raise_delay_, kMaxRaiseDelay);
}

void Flow::add_paid_layers() {
  if (unpaid_count_ == 0) offer_layers(0);
}

bool Flow::is_active() const { return context_.now() - last_request_at_ <= kFlowIdleTime; }

bool Flow::has_expired() const { return context_.now() - last_request_at_ > kFlowLifetime; }

double Flow::get_refused_price() const {
  return ceiling_ < kMaxLayerCount ? bids_[ceiling_] / get_charged_airtime(ceiling_ + 1) : 0;
}

LayerBids Flow::compute_upstream_bids(double factor) const {
  LayerBids bids = bids_;
  for (unsigned layer = 1; layer < kMaxLayerCount; ++layer) {
    const double surplus = compute_surplus(layer + 1, get_established_layer_count());
    bids[layer] = static_cast<float>(factor * std::max(surplus, 0.0));
  }
  return bids;
}

double Flow::get_frame_seconds() const {
  // A new branch catches up on a few live segments at once, but then takes one at a time.
  if (is_for_pole_ && stream_->is_running_feed()) return budget_.get_unicast_frame_seconds();
  return std::max(frame_seconds_.get_rate(2), budget_.get_unicast_frame_seconds());
}

double Flow::get_airtime(unsigned layer_count) const {
  return compute_frame_rate(*stream_, layer_count) * get_frame_seconds();
}

double Flow::get_charged_airtime(unsigned layer_count) const {
  // A pole's bids are for one copy of each segment, however fast it fetches a clip.
  return compute_charged_frame_rate(*stream_, layer_count) *
         (is_for_pole_ ? budget_.get_unicast_frame_seconds() : get_frame_seconds());
}

unsigned Flow::get_used_layer_count() const {
  return std::min({ceiling_, available_layer_count_.get_value(), requested_layer_count_.get_value(),
                   context_.max_layer_count});
}

unsigned Flow::get_established_layer_count() const {
  const unsigned requested_count = context_.now() < raised_at_ + kRaiseTakeUpTime
                                       ? kMaxLayerCount
                                       : requested_layer_count_.get_value();
  return std::max(get_used_layer_count(),
                  std::min({ceiling_, supplied_layer_count_, requested_count}));
}

double Flow::compute_surplus(unsigned layer_count, unsigned established_layer_count) const {
  const double price =
      layer_count <= established_layer_count
          ? budget_.get_keep_price()
          : budget_.get_add_price(get_airtime(layer_count) - get_airtime(established_layer_count));
  return bids_[layer_count - 1] - price * get_charged_airtime(layer_count);
}

void Flow::offer_layers(unsigned moved_layer_count) {
  const TimePoint now = context_.now();
  if (now < next_raise_at_) return;
  // An offered layer that nobody has taken up is offered only for as long as it could be added.
  const unsigned established_count = get_established_layer_count();
  const unsigned previous_count = std::min(ceiling_, supplied_layer_count_);
  ceiling_ = established_count;
  while (ceiling_ < kMaxLayerCount &&
         compute_surplus(ceiling_ + 1, std::max(established_count, moved_layer_count)) > 0)
    ++ceiling_;
  const StreamState* state = context_.streams.find_state(stream_->id);
  supplied_layer_count_ = std::min(ceiling_, state ? state->get_ceiling(now) : kMaxLayerCount);
  if (supplied_layer_count_ <= previous_count) return;
  raised_at_ = now;
  budget_.record_change(get_airtime(supplied_layer_count_) - get_airtime(previous_count));
}

}  // namespace ridgecast
