#include "media/codec/sender_acceptor.hpp"

namespace ridgecast::media {
namespace {

constexpr Duration kMinAttemptInterval = 200ms;
constexpr Duration kConcurrentAttemptInterval = 1s;
/// Beyond this many, the oldest silent peer is disconnected.
constexpr std::size_t kMaxAttemptCount = 8;

}  // namespace

bool SenderAcceptor::poll_sender() {
  attempts_.remove_if([this](Attempt& attempt) {
    if (sender_ || attempt.demuxer.wait_for(0s) != std::future_status::ready) return false;
    finish_attempt(attempt);
    return true;
  });
  if (sender_) return true;
  if (Clock::now() >=
      last_start_time_ + (attempts_.empty() ? kMinAttemptInterval : kConcurrentAttemptInterval)) {
    start_attempt();
  }
  return false;
}

void SenderAcceptor::start_attempt() {
  if (attempts_.size() == kMaxAttemptCount) attempts_.pop_front();
  last_start_time_ = Clock::now();
  Attempt& attempt = attempts_.emplace_back();
  if (attempts_.size() > 1) attempt.quiet_until = last_start_time_ + kConcurrentAttemptInterval;
  attempt.demuxer =
      std::async(std::launch::async, open_demuxer_,
                 [is_cancelled = attempt.is_cancelled] { return is_cancelled->load(); });
}

void SenderAcceptor::finish_attempt(Attempt& attempt) {
  try {
    sender_ = attempt.demuxer.get();
  } catch (const Failure& failure) {
    if (Clock::now() < attempt.quiet_until) return;
    if (attempts_.size() == 1 && dynamic_cast<const BindFailure*>(&failure) != nullptr) throw;
    on_refusal_(failure);
  }
}

}  // namespace ridgecast::media
