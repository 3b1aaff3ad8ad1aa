#pragma once

#include "media/format/segment_parts.hpp"
#include "producer/part_writer.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::test {

/// Publishes each segment of a live feed in parts, at the times of a real encoder.
class PartCamera {
 public:
  PartCamera(TestMesh& mesh, std::size_t node, unsigned part_count)
      : publisher_(mesh.create_publisher()),
        publication_(mesh.get_node(node)
                         .get_producer()
                         ->start_publication(
                             {.description = {.name = ndn::Name::parse_uri("/site/video").value(),
                                              .kind = StreamKind::live,
                                              .layer_kbps = {300, 450, 750, 1500}},
                              .publisher = publisher_})
                         .value()),
        writer_(*publication_, mesh.get_node(node).get_transport(), publisher_, part_count),
        part_count_(part_count),
        timer_(mesh.scheduler, [this] { publish_part(); }) {
    timer_.start_after(kSegmentDuration / part_count);
  }

  /// Returns the layer payloads of segment `number`, whose frames are random bytes.
  static std::vector<Bytes> create_payloads(SegmentNumber number) {
    std::vector<Bytes> payloads;
    for (const std::size_t frame_size : {600, 700, 800, 900}) {
      const std::vector<std::size_t> sizes(media::kFramesPerSegment, frame_size);
      payloads.push_back(media::encode_layer_payload({make_payloads(number + frame_size, sizes)}));
    }
    return payloads;
  }

  StreamPtr get_stream() const { return publication_->get_status().stream; }
  SegmentNumber get_segment_count() const { return segment_count_; }
  /// Returns how many parts of the next segment have been published.
  unsigned get_part_index() const { return part_index_; }
  void stop_encoder() { timer_.cancel(); }

  /// The next whole segments have other bytes than their parts.
  bool should_contradict_parts = false;

 private:
  void publish_part() {
    timer_.start_after(kSegmentDuration / part_count_);
    const auto parts = media::split_into_parts(create_payloads(segment_count_), part_count_);
    writer_.append_part(parts.value()[part_index_]).value();
    if (++part_index_ < part_count_) return;
    const std::vector<Bytes> payloads = writer_.take_segment_payloads().value();
    publication_->append_segment(should_contradict_parts ? create_payloads(segment_count_ + 1)
                                                         : payloads);
    part_index_ = 0;
    ++segment_count_;
  }

  Identity publisher_;
  std::unique_ptr<Publication> publication_;
  PartWriter writer_;
  unsigned part_count_;
  unsigned part_index_ = 0;
  SegmentNumber segment_count_ = 0;
  Timer timer_;
};

}  // namespace ridgecast::test
