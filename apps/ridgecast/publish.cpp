#include "content/part_stream.hpp"
#include "media/codec/transcoder.hpp"
#include "media/transfer/clip_publisher.hpp"
#include "media/transfer/digest_list.hpp"
#include "media/transfer/live_publisher.hpp"
#include "publication_options.hpp"
#include "runtime/log_stream.hpp"
#include "subcommands.hpp"

namespace ridgecast::cli {
namespace {

const std::map<std::string, media::Preset> kPresets{{"standard", media::kStandardPreset},
                                                    {"light", media::kLightPreset}};

struct PublishOptions : PublicationOptions {
  std::string input;
  std::vector<std::string> input_options;
  bool is_live = false;
  bool is_looped = false;
  std::optional<Duration> duration;
  std::string preset = "standard";
  unsigned part_count = kDefaultPartCount;
  std::filesystem::path digests_path;

  unsigned get_part_count() const { return is_live ? part_count : 1; }
};

media::Input resolve_input(const PublishOptions& options) {
  std::map<std::string, std::string> input_options;
  for (const std::string& option : options.input_options) {
    const std::size_t separator = option.find('=');
    if (separator == std::string::npos) {
      throw_invalid_input("--input-option '{}' is not KEY=VALUE", option);
    }
    input_options[option.substr(0, separator)] = option.substr(separator + 1);
  }
  return media::resolve_input(options.input, input_options);
}

class PublishCommand {
 public:
  explicit PublishCommand(const PublishOptions& options)
      : preset_(kPresets.at(options.preset)),
        description_{.name = get_or_throw(ndn::Name::parse_uri(options.name)),
                     .kind = options.is_live ? StreamKind::live : StreamKind::clip,
                     .title = options.title,
                     .layer_kbps = {preset_.layer_kbps.begin(), preset_.layer_kbps.end()}},
        // A signal ends a feed normally. It kills a clip's command, so that no part is published.
        transcoder_({.input = resolve_input(options),
                     .is_live = options.is_live,
                     .is_looped = options.is_looped,
                     .max_duration = options.duration,
                     .preset = preset_,
                     .is_stop_requested = options.is_live ? catch_stop_signals() : nullptr,
                     .on_notice = print_notice,
                     .part_count = options.get_part_count(),
                     .on_part =
                         [this](const std::vector<Bytes>& payloads) {
                           if (live_publisher_) live_publisher_->append_part(payloads);
                         }}),
        connection_(load_settings(options), description_) {
    if (!options.digests_path.empty()) digests_.emplace(options.digests_path);
  }

  PublicationStatus publish_clip() {
    media::ClipSpool spool;
    while (const auto segment = read_segment()) {
      spool.add_segment(*segment);
      progress_.show_fraction("Encoding", to_seconds(spool.get_duration()),
                              to_seconds(transcoder_.get_expected_duration()));
    }
    media::MediaParameters parameters = transcoder_.get_parameters();
    parameters.content_digest = spool.compute_digest();
    description_.media_parameters = encode_media_parameters(parameters);
    description_.segment_count = segment_count_;
    description_.duration = spool.get_duration();
    return media::publish_clip(connection_, description_, &spool);
  }

  PublicationStatus publish_feed() {
    auto segment = read_segment();
    media::LivePublisher& publisher =
        live_publisher_.emplace(connection_, description_, transcoder_.get_parameters());
    for (; segment; segment = read_feed_segment()) publisher.append_segment(std::move(*segment));
    PublicationStatus status = publisher.finish_feed();
    if (deferred_failure_) std::rethrow_exception(deferred_failure_);
    return status;
  }

 private:
  media::PublishSettings load_settings(const PublishOptions& options) {
    media::PublishSettings settings = options.load_settings(progress_);
    settings.part_count = options.get_part_count();
    return settings;
  }

  /// An error of the input ends the feed, whose segments must still reach custody.
  std::optional<media::EncodedSegment> read_feed_segment() try {
    return read_segment();
  } catch (const std::exception& error) {
    print_notice(fmt::format("Ending the feed: {}", error.what()));
    deferred_failure_ = std::current_exception();
    return std::nullopt;
  }

  std::optional<media::EncodedSegment> read_segment() {
    auto segment = transcoder_.read_segment();
    if (!segment) {
      if (segment_count_ == 0) throw std::runtime_error("no video was read; nothing is published");
      return std::nullopt;
    }
    try {
      if (digests_) digests_->add_segment(segment_count_, segment->payloads);
    } catch (const Failure& failure) {
      // A full disk must not take a feed off the air.
      if (description_.kind == StreamKind::clip) throw;
      print_notice(fmt::format("warning: {}; the feed continues", failure.what()));
      deferred_failure_ = std::current_exception();
      digests_.reset();
    }
    ++segment_count_;
    return segment;
  }

  Progress progress_;
  media::Preset preset_;
  StreamDescription description_;
  media::Transcoder transcoder_;
  media::PublisherConnection connection_;
  std::optional<media::LivePublisher> live_publisher_;
  std::optional<media::DigestList> digests_;
  std::exception_ptr deferred_failure_;
  SegmentNumber segment_count_ = 0;
};

void run_publish(const PublishOptions& options) {
  PublicationStatus status;
  {
    std::optional<NonBlockingLog> log;
    if (options.is_live) log.emplace();
    PublishCommand command(options);
    status = options.is_live ? command.publish_feed() : command.publish_clip();
  }
  options.print_publication(status);
}

}  // namespace

void add_publish_command(CLI::App& app) {
  const CommandHelp help{
      "publish",
      "Publish a clip or a live feed, and wait until three poles hold it",
      {"ridgecast publish /hartwell/replay/goal goal.mp4 --title 'The goal'",
       "ridgecast publish /hartwell/live/main 'srt://0.0.0.0:9000?passphrase=LONG-SECRET' --live",
       "ridgecast publish /hartwell/live/river /dev/video0 --live --retention 3d",
       "ridgecast publish /hartwell/live/test stage.mp4 --live --loop"}};
  auto [command, options] = add_command(app, help, run_publish);
  command.add_option("NAME", options.name, "Name to publish under")->required();
  command
      .add_option("INPUT", options.input,
                  "A file, - for standard input, a V4L2 device, an rtsp:// camera, or an srt:// or "
                  "rtmp:// address to listen at")
      ->required();
  command.add_flag("--live", options.is_live, "Publish in real time, until Ctrl-C");
  command.add_flag("--loop", options.is_looped, "Repeat the file");
  add_duration_option(command, "--duration", options.duration, "Stop after this much video");
  command.add_option("--preset", options.preset, "standard: up to 720p; light: up to 360p")
      ->check(CLI::IsMember(kPresets))
      ->capture_default_str();
  command
      .add_option(
          "--parts", options.part_count,
          "Also sign each live segment in 2 or 4 parts while it is encoded, for a lower delay")
      ->check(CLI::IsMember({1, 2, 4}))
      ->capture_default_str();
  command.add_option("--input-option", options.input_options, "FFmpeg demuxer or protocol option")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.add_option("--digests", options.digests_path, "Write each layer's SHA-256 to this file")
      ->type_name("FILE");
  options.add_publication_options(command);
}

}  // namespace ridgecast::cli
