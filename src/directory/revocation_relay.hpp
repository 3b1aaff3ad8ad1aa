#pragma once

#include "directory/context.hpp"

namespace ridgecast::directory {

/// Returns true for a record that stops the service of video, or that limits or cancels such a
/// record. A pole takes only these from a phone's RevocationRelay.
bool is_relayed_record(const DecodedRecord& record);

/// Sends a phone's withdrawals, revocations and erasure orders to each new pole, which may be cut
/// off from the part of the site that has them. A phone that holds none sends nothing.
class RevocationRelay {
 public:
  explicit RevocationRelay(const Context& context);

  /// Starts to send the records to `pole`, unless that is in progress.
  void start_relay(Neighbor pole);

 private:
  void send_records();

  const Context& context_;
  Neighbor pole_;
  unsigned remaining_attempt_count_ = 0;
  Timer timer_;
};

}  // namespace ridgecast::directory
