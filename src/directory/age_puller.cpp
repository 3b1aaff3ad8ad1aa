#include "directory/age_puller.hpp"

namespace ridgecast::directory {
namespace {

/// More than a record takes to cross the site.
constexpr Duration kMeanAgeTolerance = 1s;
/// Fits one frame.
constexpr std::size_t kAgesPerReply = 80;
constexpr Duration kAgePageInterval = 20ms;
constexpr Duration kAgeRetryInterval = 100ms;
constexpr unsigned kMaxAgeAttemptCount = 20;

}  // namespace

AgePuller::AgePuller(const Context& context)
    : context_(context), timer_(context.environment.scheduler, [this] { send_request(); }) {}

void AgePuller::on_summary(Neighbor sender, const Summary& summary) {
  if (timer_.is_running() || !context_.is_pole(sender) ||
      summary.root_hash != context_.get_fingerprints().get_root_hash() ||
      summary.mean_age <=
          std::chrono::ceil<Age>(context_.store.get_ages().get_mean_age() + kMeanAgeTolerance) ||
      !pull_budget_.try_consume(context_.environment.now())) {
    return;
  }
  context_.environment.counters.increment("directory.age_pull");
  pole_ = sender;
  request_page(0);
}

bool AgePuller::try_handle_reply(Neighbor sender, const SyncReply& reply) {
  if (!timer_.is_running() || sender != pole_ || reply.nonce != request_.nonce) return false;
  for (std::size_t index = 0; index < reply.ages.size(); ++index) {
    context_.store.raise_age(reply.fingerprints[index], Age(reply.ages[index]));
  }
  if (reply.ages.size() == kAgesPerReply && reply.fingerprints.back() + 1 > request_.range.first) {
    request_page(reply.fingerprints.back() + 1);
  } else {
    timer_.cancel();
  }
  return true;
}

void AgePuller::request_page(Fingerprint first) {
  request_ = {.nonce = context_.draw_nonce(), .range = {first}, .is_for_ages = true};
  attempt_count_ = 0;
  timer_.start_after(kAgePageInterval);
}

void AgePuller::send_request() {
  if (++attempt_count_ > kMaxAgeAttemptCount) return;
  context_.send_message(pole_, request_);
  timer_.start_after(kAgeRetryInterval);
}

void describe_ages(const RecordStore& store, FingerprintRange range, SyncReply& reply) {
  const auto contents = store.get_index().get_fingerprints().list_range(range);
  for (const Fingerprint fingerprint : contents.first(std::min(contents.size(), kAgesPerReply))) {
    reply.fingerprints.push_back(fingerprint);
    reply.ages.push_back(store.get_ages().get_age(fingerprint).count());
  }
}

}  // namespace ridgecast::directory
