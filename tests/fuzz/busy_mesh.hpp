#pragma once

#include "support/test_mesh.hpp"

namespace ridgecast::fuzz {

/// A publisher (node 0), a pole (1) and a phone (2) that has played one live segment and waits for
/// the next. It records the frames that cross its links until then.
struct BusyMesh : test::TestMesh {
  struct RecordedFrame {
    std::size_t sender;
    std::size_t receiver;
    Buffer wire;
  };

  BusyMesh() {
    mtu = 1200;
    frame_filter = [this](std::size_t sender, std::size_t receiver, Bytes& wire) {
      frames.push_back({sender, receiver, Buffer(wire)});
      return true;
    };
    add_chain(1);
    set_link(1, add_node(NodeRole::phone));
    camera = start_publication(0, "/site/live", StreamKind::live);
    camera->append_segment(test::make_payloads(1, {3000, 10, 10, 10}));
    run_for(8s);
    stream = resolve_name(2, "/site/live").value();
    fetch_segment(2, {stream, 0}).value();
    // Segment 0 stays pending too, so that its recorded frames are accepted when they are replayed.
    frame_filter = [](std::size_t, std::size_t, Bytes& wire) {
      return classify_frame(*decode_frame(wire)) != TrafficClass::data;
    };
    run_for(100ms);
    get_node(2).get_transport().clear_cache();
    for (const SegmentNumber number : {0, 1}) {
      fetches.push_back(
          get_node(2).get_transport().fetch_segment({stream, number}, [](const auto&) {}));
    }
  }

  std::vector<RecordedFrame> frames;
  std::unique_ptr<Publication> camera;
  StreamPtr stream;
  std::vector<OperationHandle> fetches;
};

/// Building a mesh costs as much as thousands of inputs, so successive inputs share one.
template <typename Mesh>
Mesh& get_shared_mesh() {
  constexpr std::size_t kInputsPerMesh = 4000;
  // Never destroyed: at exit, the thread's OpenSSL contexts are destroyed before static objects.
  static auto& mesh = *new std::optional<Mesh>;
  static std::size_t input_count = 0;
  if (input_count++ % kInputsPerMesh == 0) mesh.emplace();
  return *mesh;
}

}  // namespace ridgecast::fuzz
