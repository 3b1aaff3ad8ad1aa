#include "directory/record_batcher.hpp"

#include <utility>

#include "directory/record_pusher.hpp"

namespace ridgecast::directory {
namespace {

constexpr Duration kHoldTime = 1s;
constexpr std::size_t kMaxHeldCount = 128;

}  // namespace

RecordBatcher::RecordBatcher(const Context& context, std::function<void(const Bundle&)> on_released)
    : context_(context),
      on_released_(std::move(on_released)),
      timer_(context.environment.scheduler, [this] { release_records(); }) {}

void RecordBatcher::add_record(const SignedRecord& record) {
  if (!is_new_name(context_.store.get_index(), record.packet) ||
      (!timer_.is_running() && immediate_release_limit_.try_consume(context_.environment.now()))) {
    return on_released_({record});
  }
  timer_.start_no_later_than(context_.environment.now() + kHoldTime);
  held_records_.push_back(record);
  if (held_records_.size() == kMaxHeldCount) release_records();
}

void RecordBatcher::release_records() {
  if (held_records_.empty()) return;
  on_released_(std::exchange(held_records_, {}));
  timer_.start_after(kHoldTime);
}

}  // namespace ridgecast::directory
