#pragma once

#include "testbed/browser/pole_connection.hpp"
#include "testbed/workload/node_recorder.hpp"
#include "testbed/workload/payload_digest_cache.hpp"
#include "testbed/workload/workload_spec.hpp"

namespace ridgecast::testbed {

/// The clients of one node: camera, crew, viewer, flood and probes. It does no I/O and runs on the
/// node's Scheduler. For each start or restart of a node, a driver constructs a NodeRecorder, an
/// Environment, a Node and a Workload in this order, and destroys them in reverse.
class Workload {
 public:
  /// `ports[i]` is the network interface of face i. A page opens its connections with
  /// `connect_to_pole`, unless that is empty.
  Workload(const WorkloadSpec& spec, Node& node, const std::vector<KernelPort*>& ports,
           NodeRecorder& recorder, PayloadDigestCache& digest_cache,
           PoleConnector connect_to_pole = {});
  ~Workload();

  void handle_command(const WorkloadCommand& command);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace ridgecast::testbed
