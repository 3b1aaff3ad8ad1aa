#include "cell/response_queue.hpp"

#include <boost/container/small_vector.hpp>
#include <cmath>
#include <utility>

#include "cell/tuning.hpp"
#include "link/airtime.hpp"

namespace ridgecast::cell {
namespace {

/// So that a few clients never hold the whole window, however large their responses. A lower
/// value starts more long transfers at once, whose acknowledgements collide.
constexpr double kMaxResponseShare = 0.4;
/// All the dozing phones in the window wake at one beacon, and hundreds would collide for so long
/// that they doze again. With this share, the three queues hold 38 to 47.
constexpr double kMinResponseShare = 1.0 / 30;
/// The urgent messages in flight. Their phones wake at the same beacon as those.
constexpr std::ptrdiff_t kMaxUrgentMessageCount = 8;

}  // namespace

ResponseQueue::ResponseQueue(Scheduler& scheduler, ChannelEstimator& estimator,
                             const LinkProperties& link)
    : scheduler_(scheduler),
      estimator_(estimator),
      link_(link),
      timer_(scheduler, [this] { start_responses(); }) {}

ResponseQueue::~ResponseQueue() = default;

ResponseQueue::Entry::~Entry() {
  if (WaiterHook::is_linked()) queue.poll_socket(*this);
}

OperationHandle ResponseQueue::add_response(QueuedResponse response) {
  add_file_bytes(static_cast<double>(response.file_bytes));
  auto entry = std::make_unique<Entry>(*this, std::move(response));
  if (entry->response.is_urgent_message && estimator_.is_channel_shared() && !is_backlogged()) {
    // There it displaces segments, which halves the late deliveries beside a hidden pole. During a
    // backlog, the viewers' buffers could not cover that.
    entry->response.is_urgent_message = false;
    entry->response.deadline = TimePoint{};
  }
  EntrySet& entries = entry->response.is_urgent_message ? waiting_messages_ : waiting_;
  if (entries.empty()) timer_.start_after(0s);
  entries.insert(*entry);
  if (entry->response.min_bytes > 0) waiting_segments_.insert(*entry);
  return entry;
}

void ResponseQueue::record_refusal() {
  discount_airtime(kTuning.refusal_airtime);
  add_file_bytes(to_seconds(kTuning.refusal_airtime) * get_byte_capacity());
}

void ResponseQueue::add_file_bytes(double byte_count) {
  file_byte_rate_ = get_file_byte_rate() + byte_count / to_seconds(kPageFileDelay);
  file_added_at_ = scheduler_.now();
}

void ResponseQueue::discount_airtime(Duration airtime) {
  // A link that reports no busy time has no known cost for each transmission.
  if (estimator_.get_state(link_, scheduler_.now()).busy_ratio > 0)
    unreported_start_airtime_ += airtime;
}

double ResponseQueue::get_byte_capacity() {
  return kVideoBytesPerFrame / estimator_.get_state(link_, scheduler_.now()).tcp_frame_seconds;
}

double ResponseQueue::get_file_byte_rate() const {
  return file_byte_rate_ *
         std::exp(to_seconds(file_added_at_ - scheduler_.now()) / to_seconds(kPageFileDelay));
}

bool ResponseQueue::is_backlogged() const {
  return segment_wait_start_ && scheduler_.now() > *segment_wait_start_ + kSegmentDuration;
}

template <typename Converter>
Duration ResponseQueue::find_min_slack(double byte_rate, Converter convert_slack) const {
  Duration slack = Duration::max();
  TimePoint end = scheduler_.now();
  for (const Entry& entry : waiting_segments_) {
    end += from_seconds(static_cast<double>(entry.response.min_bytes) / byte_rate);
    // Neither a slow mesh nor a client's claim may look like overload.
    const PlayoutTarget& target = entry.response.target;
    const TimePoint deadline =
        std::max(entry.response.deadline, entry.queued_at + target.get_deadline_margin());
    slack = std::min(slack, convert_slack(target, deadline - end));
  }
  return slack;
}

Duration ResponseQueue::compute_slack() {
  return find_min_slack(get_byte_capacity(), std::mem_fn(&PlayoutTarget::normalize_time));
}

Duration ResponseQueue::compute_backlog_time() {
  std::size_t byte_count = 0;
  for (const Entry& entry : waiting_segments_) byte_count += entry.response.min_bytes;
  return from_seconds(static_cast<double>(byte_count) / get_byte_capacity());
}

double ResponseQueue::compute_spare_bytes(TimePoint deadline) {
  const ChannelState& channel = estimator_.get_state(link_, scheduler_.now());
  const double byte_rate =
      kVideoBytesPerFrame / std::max(channel.tcp_frame_seconds, channel.recent_tcp_frame_seconds);
  const Duration spare_time =
      find_min_slack(byte_rate, [](const PlayoutTarget& target, Duration slack) {
        return slack - target.get_reserved_slack();
      });
  double byte_count = byte_rate * to_seconds(std::min(spare_time, deadline - scheduler_.now()));
  for (const Entry& entry : in_flight_)
    if (is_progressing(entry)) byte_count -= static_cast<double>(entry.outstanding_bytes);
  return byte_count;
}

bool ResponseQueue::is_progressing(const Entry& entry) const {
  return !entry.is_receiver_stalled &&
         scheduler_.now() < entry.progressed_at + 3 * get_window_time();
}

Duration ResponseQueue::get_window_time() const {
  return std::max(kTuning.window_time, estimator_.get_beacon_period() * 5 / 4);
}

double ResponseQueue::compute_window_share(const QueuedResponse& response) {
  const double utilization = estimator_.get_state(link_, scheduler_.now()).unicast.allocated_rate *
                             compute_tcp_seconds(link_);
  const Duration spare_time =
      response.deadline - scheduler_.now() - response.target.get_deadline_margin();
  const double urgency =
      1 - to_seconds(spare_time) / to_seconds(response.target.get_urgency_horizon());
  return std::clamp(std::max(utilization, urgency), kTuning.min_window_share, 1.0);
}

ResponseQueue::Entry& ResponseQueue::choose_response() {
  Entry& first = *waiting_.begin();
  const bool should_yield =
      first.response.file_bytes > 0 &&
      scheduler_.now() < first.response.deadline + kTuning.max_file_lateness &&
      compute_slack() < 0s;
  return should_yield ? *waiting_segments_.begin() : first;
}

void ResponseQueue::start_responses() {
  const TimePoint now = scheduler_.now();
  const Duration window_time = get_window_time();
  // A window that followed the measured rate could limit that rate, and so shrink without end.
  const double window_bytes =
      kVideoBytesPerFrame * to_seconds(window_time) / compute_tcp_seconds(link_);
  WindowShares shares{};
  double counted_bytes = 0;
  unsigned client_count = 0;
  boost::container::small_vector<ViewerId, 64> counted_clients;
  const auto count_response = [&](const Entry& entry) {
    double& share = shares[static_cast<std::size_t>(entry.category)];
    if (!is_progressing(entry) || now >= entry.started_at + kTuning.max_window_stay) {
      // Best effort starves where many phones contend, and further responses would only wake more.
      if (entry.category != AccessCategory::video) share += kMinResponseShare;
      return;
    }
    if (const auto client = entry.response.client) {
      if (std::ranges::count(counted_clients, *client) > 0) {
        share += kMinResponseShare;
        return;
      }
      counted_clients.push_back(*client);
    }
    ++client_count;
    counted_bytes += static_cast<double>(entry.outstanding_bytes);
    share += std::clamp(static_cast<double>(entry.outstanding_bytes) / window_bytes,
                        kMinResponseShare, kMaxResponseShare);
  };
  for (auto next = in_flight_.begin(); next != in_flight_.end();) {
    Entry& entry = *next++;
    poll_socket(entry);
    if (entry.outstanding_bytes > 0 && !entry.response.is_urgent_message) count_response(entry);
  }
  report_delivery();
  start_messages();
  while (!waiting_.empty()) {
    Entry& entry = choose_response();
    const std::optional<AccessCategory> category = windows_.choose_category(
        shares, compute_window_share(entry.response), estimator_.is_channel_shared());
    if (!category) break;
    if (entry.response.is_first_segment) discount_airtime(kTuning.start_airtime);
    write_entry(entry, *category);
    if (entry.outstanding_bytes > 0) count_response(entry);
  }
  const bool has_segment = !waiting_segments_.empty();
  segment_wait_start_ =
      has_segment ? std::optional(segment_wait_start_.value_or(now)) : std::nullopt;
  // A window of short messages does not saturate the radio. Fewer bytes saturate a slow link, even
  // with no response waiting, unless they belong to so few clients that those could be the limit.
  const double full_bytes = std::min(window_bytes, get_byte_capacity() * to_seconds(window_time));
  const bool is_full = (!waiting_.empty() || client_count * kMaxResponseShare >= 1) &&
                       counted_bytes >= full_bytes * 3 / 4;
  backlog_start_ = is_full ? std::optional(backlog_start_.value_or(now)) : std::nullopt;
  if (!waiting_.empty() || !waiting_messages_.empty()) {
    timer_.start_after(kTuning.socket_poll_period);
  } else if (!in_flight_.empty()) {
    timer_.start_after(window_time);
  }
}

void ResponseQueue::start_messages() {
  std::ptrdiff_t message_count = std::ranges::count_if(in_flight_, [this](const Entry& entry) {
    // After one beacon the phone is awake or unreachable, and must not delay the other pages.
    return entry.response.is_urgent_message &&
           scheduler_.now() < entry.started_at + get_window_time();
  });
  while (!waiting_messages_.empty() && message_count < kMaxUrgentMessageCount) {
    Entry& entry = *waiting_messages_.begin();
    write_entry(entry, AccessCategory::video);
    message_count += entry.outstanding_bytes > 0 ? 1 : 0;
  }
}

void ResponseQueue::write_entry(Entry& entry, AccessCategory category) {
  entry.SetHook::unlink();
  entry.SegmentHook::unlink();
  in_flight_.push_back(entry);
  entry.category = category;
  entry.response.write_response(category);
  entry.outstanding_bytes = entry.response.get_outstanding_bytes();
  entry.started_at = entry.progressed_at = scheduler_.now();
}

void ResponseQueue::poll_socket(Entry& entry) {
  const std::size_t byte_count =
      std::min(entry.outstanding_bytes, entry.response.get_outstanding_bytes());
  if (byte_count < entry.outstanding_bytes) entry.progressed_at = scheduler_.now();
  const std::size_t acknowledged_bytes =
      std::exchange(entry.outstanding_bytes, byte_count) - byte_count;
  newly_acknowledged_bytes_ += acknowledged_bytes;
  if (backlog_start_) windows_.record_delivery(entry.category, acknowledged_bytes);
  const auto& is_stalled = entry.response.is_receiver_stalled;
  entry.is_receiver_stalled = byte_count > 0 && is_stalled && is_stalled();
  if (byte_count == 0 || scheduler_.now() >= entry.started_at + kTuning.acknowledgement_timeout)
    entry.WaiterHook::unlink();
}

void ResponseQueue::report_delivery() {
  const TimePoint now = scheduler_.now();
  const TimePoint start = std::exchange(reported_at_, now);
  // The first window of a burst waits for a beacon, which says nothing about the radio's capacity.
  const bool is_saturated = backlog_start_ && start >= *backlog_start_ + get_window_time();
  const Duration start_airtime = std::min(unreported_start_airtime_, (now - start) / 2);
  unreported_start_airtime_ -= start_airtime;
  estimator_.record_tcp_delivery(
      static_cast<double>(std::exchange(newly_acknowledged_bytes_, 0)) / kVideoBytesPerFrame,
      is_saturated ? std::optional(now - start - start_airtime) : std::nullopt);
}

}  // namespace ridgecast::cell
