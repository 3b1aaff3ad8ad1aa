#pragma once

#include "base/token_bucket.hpp"
#include "directory/context.hpp"

namespace ridgecast::directory {

/// Holds the new names that this node publishes in quick succession for up to a second, so that
/// they share frames on every hop. Other records are released at once.
class RecordBatcher {
 public:
  RecordBatcher(const Context& context, std::function<void(const Bundle&)> on_released);

  void add_record(const SignedRecord& record);
  const Bundle& get_held_records() const { return held_records_; }

 private:
  void release_records();

  const Context& context_;
  std::function<void(const Bundle&)> on_released_;
  Bundle held_records_;
  TokenBucket immediate_release_limit_{2s, 12};
  Timer timer_;
};

}  // namespace ridgecast::directory
