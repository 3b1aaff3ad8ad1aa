#pragma once

#include "testbed/check/run_index.hpp"

namespace ridgecast::testbed {

/// A feed or clip of which too little left its publisher.
struct IncompleteStream {
  std::string name;
  /// The share of its scheduled segments whose base layer a custodian or a viewer got.
  double delivered_ratio = 0;
};
BOOST_DESCRIBE_STRUCT(IncompleteStream, (), (name, delivered_ratio))

/// Returns, by name, the feeds and clips with a `delivered_ratio` below 0.99, watched or not. A
/// live segment has 15 s to arrive, and what is scheduled for the run's last 15 s is left out.
std::vector<IncompleteStream> list_incomplete_streams(const RunIndex& run);

}  // namespace ridgecast::testbed
