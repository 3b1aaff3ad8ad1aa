#include "feed_ends.hpp"

namespace ridgecast::cli {

bool publish_measured_end(RecordSession& session, const Stream& feed) {
  const Generations generations = session.client.get_generations();
  const Inventory inventory = session.client.take_inventory(feed);
  if (!inventory.has_origin && !inventory.is_complete()) return false;
  session.publish_record(sign_feed_end({.name = feed.name,
                                        .version = feed.version,
                                        .segment_count = inventory.get_segment_count(),
                                        .is_lower_bound = !inventory.is_end_certain(),
                                        .generations = generations},
                                       session.signer));
  return true;
}

}  // namespace ridgecast::cli
