#pragma once

#include <list>

#include "directory/context.hpp"

namespace ridgecast::directory {

/// Repeats a flooded record by unicast to each neighbouring pole that has not been heard to pass it
/// on. Beside a hidden sender hardly any broadcast arrives, but the radio retries a unicast.
class PushRepeater {
 public:
  explicit PushRepeater(const Context& context);

  /// Sends `record` up to `attempt_count` times to each pole but `source`.
  void add_record(const SignedRecord& record, std::optional<Neighbor> source,
                  unsigned attempt_count);
  void on_push_overheard(Neighbor sender, const Bundle& records);

 private:
  struct PendingRecord {
    SignedRecord record;
    std::vector<Neighbor> receivers;
    unsigned remaining_count = 0;
    TimePoint repeat_at;
  };

  void repeat_records();

  const Context& context_;
  std::list<PendingRecord> records_;
  Timer timer_;
};

}  // namespace ridgecast::directory
