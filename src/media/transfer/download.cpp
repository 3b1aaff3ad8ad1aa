#include "media/transfer/download.hpp"

#include <deque>
#include <future>

#include "custody/segment_keys.hpp"

namespace ridgecast::media {
namespace {

constexpr std::size_t kMaxConcurrentFetches = 4;
constexpr Duration kRetryInterval = 250ms;
constexpr Duration kInventoryLifetime = 30s;
/// After this many timeouts in a row, the rest of a version comes from the spool alone.
constexpr unsigned kMaxTimeoutCount = 3 * kMaxConcurrentFetches;

bool is_transient(ErrorCode code) {
  return code != ErrorCode::withdrawn && code != ErrorCode::unauthorized &&
         code != ErrorCode::invalid_input;
}

Failure describe_failure(SegmentNumber number, std::size_t received_count, unsigned expected_count,
                         Error error) {
  if (received_count > 0) {
    error.message = fmt::format("only {0} of {1} layers arrived; --layers {0} accepts that",
                                received_count, expected_count);
  }
  return {error.code, fmt::format("cannot fetch segment {} (at {} s): {}", number,
                                  kSegmentDuration * number / 1s, error.message)};
}

/// Passes on the expired segments of the selection, from the first one that the spool has.
void load_expired_segments(const Downloader::Request& request) {
  const Selection& selection = request.selection;
  const std::set<SegmentKey> keys = request.spool->list_segments();
  const auto first = keys.lower_bound({selection.stream->id, selection.get_requested_first()});
  if (first == keys.end() || first->stream != selection.stream->id) return;
  for (SegmentKey key = *first; key.segment < selection.segments.first; ++key.segment) {
    control::LayerPayloads payloads = request.spool->load_segment(key);
    payloads.resize(std::min<std::size_t>(payloads.size(), request.layer_count));
    request.on_segment(key.segment, payloads);
  }
}

}  // namespace

void Downloader::download_segments(const Request& request) {
  is_cancelled_ = needs_inventory_ = false;
  timeout_count_ = 0;
  inventory_expiry_ = {};
  const SegmentRange& range = request.selection.segments;
  if (request.spool && request.selection.expired_count > 0) load_expired_segments(request);
  std::deque<std::future<control::LayerPayloads>> fetches;
  try {
    for (SegmentNumber number = range.first; number < range.get_end(); ++number) {
      while (fetches.size() < kMaxConcurrentFetches && number + fetches.size() < range.get_end()) {
        fetches.push_back(std::async(std::launch::async, &Downloader::fetch_layers, this,
                                     std::cref(request), number + fetches.size()));
      }
      request.on_segment(number, fetches.front().get());
      fetches.pop_front();
    }
  } catch (...) {
    is_cancelled_ = true;
    throw;
  }
}

// The daemon caches what has arrived, so a repeated request moves only the missing layers.
control::LayerPayloads Downloader::fetch_layers(const Request& request, SegmentNumber number) {
  const Stream& stream = *request.selection.stream;
  const Clock::time_point start_time = Clock::now();
  control::LayerPayloads payloads;
  if (request.spool) payloads = request.spool->load_segment({stream.id, number});
  Error error{ErrorCode::timeout, "timeout"};
  for (bool has_timed_out = false; !has_timed_out;) {
    if (is_cancelled_ || settings_.is_stop_requested()) {
      throw std::runtime_error(request.spool ? "interrupted; repeat the command to resume"
                                             : "interrupted");
    }
    const unsigned layer_count = count_available_layers(request, number);
    if (payloads.size() >= layer_count) break;
    control::Client client(settings_.socket_path);
    control::LayerPayloads received;
    try {
      received =
          client.fetch_segment(stream, number, layer_count, Purpose::transfer, settings_.timeout);
    } catch (const Failure& failure) {
      error = {failure.get_code(), failure.what()};
    }
    if (received.size() > payloads.size()) {
      payloads = std::move(received);
      if (request.spool) request.spool->save_segment({stream.id, number}, payloads);
      last_progress_time_ = Clock::now();
      timeout_count_ = 0;
    }
    if (payloads.size() >= layer_count || !is_transient(error.code)) break;
    std::this_thread::sleep_for(kRetryInterval);
    has_timed_out =
        Clock::now() >= std::max(start_time, last_progress_time_.load()) + settings_.timeout;
    if (request.spool) record_failure(has_timed_out);
  }
  if (!request.spool && payloads.size() < request.layer_count) {
    throw describe_failure(number, payloads.size(), request.layer_count, error);
  }
  payloads.resize(std::min<std::size_t>(payloads.size(), request.layer_count));
  return payloads;
}

void Downloader::record_failure(bool has_timed_out) {
  if (has_timed_out) {
    has_timed_out_ = true;
    ++timeout_count_;
  }
  if (has_timed_out_) needs_inventory_ = true;
}

unsigned Downloader::count_available_layers(const Request& request, SegmentNumber number) {
  if (timeout_count_ >= kMaxTimeoutCount) return 0;
  if (!needs_inventory_) return request.layer_count;
  const Stream& stream = *request.selection.stream;
  const std::lock_guard lock(inventory_mutex_);
  if (Clock::now() >= inventory_expiry_) {
    try {
      inventory_ = control::Client(settings_.socket_path).take_inventory(stream);
    } catch (const Failure&) {
      inventory_.reset();  // A phone has lost its pole. The timeouts then end the download.
    }
    inventory_expiry_ = Clock::now() + kInventoryLifetime;
  }
  if (!inventory_) return request.layer_count;
  return std::min(request.layer_count,
                  inventory_->get_layer_count(custody::get_stored_key(stream, number).segment));
}

}  // namespace ridgecast::media
