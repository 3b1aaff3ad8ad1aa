#include "media/codec/filter_chain.hpp"

extern "C" {
#include <libavfilter/buffersink.h>
#include <libavfilter/buffersrc.h>
}

namespace ridgecast::media {
namespace {

/// The output of `scale` depends on its number of slices, so this cannot follow the CPU count.
constexpr int kFilterThreadCount = 8;

}  // namespace

void FilterChain::filter_frame(const std::string& description, FramePtr frame) {
  if (description != description_) {
    flush_frames();
    build_graph(description);
  }
  run_graph(frame.get());
}

void FilterChain::flush_frames() {
  if (!graph_) return;
  run_graph(nullptr);
  graph_.reset();
  description_.clear();
}

void FilterChain::check_graph_status(int status, std::string_view action) {
  if (status >= 0) return;
  graph_.reset();
  description_.clear();
  throw FilterError(fmt::format("cannot {}: {}", action, describe_status(status)));
}

void FilterChain::build_graph(const std::string& description) {
  const std::string action = "build the filter chain " + description;
  graph_.reset(avfilter_graph_alloc());
  graph_->nb_threads = kFilterThreadCount;
  check_graph_status(
      avfilter_graph_parse_ptr(graph_.get(), description.c_str(), nullptr, nullptr, nullptr),
      action);
  source_ = graph_->filters[0];
  sink_ = graph_->filters[graph_->nb_filters - 1];
  check_graph_status(avfilter_graph_config(graph_.get(), nullptr), action);
  description_ = description;
}

void FilterChain::run_graph(AVFrame* input) {
  check_graph_status(av_buffersrc_add_frame(source_, input), "filter a frame");
  while (true) {
    FramePtr output(av_frame_alloc());
    const int status = av_buffersink_get_frame(sink_, output.get());
    if (status == AVERROR(EAGAIN) || status == AVERROR_EOF) return;
    check_graph_status(status, "filter a frame");
    output->pts = av_rescale_q(output->pts, av_buffersink_get_time_base(sink_), output_time_base_);
    on_frame_(std::move(output));
  }
}

}  // namespace ridgecast::media
