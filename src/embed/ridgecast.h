/* libridgecast: runs a Ridgecast node inside an app. See docs/reference/embedding.md.
 *
 * The node runs on a thread of its own. The functions block, and any thread may call them, but one
 * session serves one thread at a time. */
#ifndef RIDGECAST_H
#define RIDGECAST_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

enum RidgecastStatus {
  RIDGECAST_OK = 0,
  /* No segment arrived in time. The session goes on. */
  RIDGECAST_TIMEOUT = 1,
  /* The session has delivered its last segment. */
  RIDGECAST_END = 2,
  /* ridgecast_get_error() says why. */
  RIDGECAST_ERROR = -1
};

struct RidgecastNode;
struct RidgecastSession;

/* What the app's user lets the node take. These replace the configuration file's values. */
struct RidgecastLimits {
  /* The most video that the node stores, from 1 MiB. A phone keeps video in memory only. */
  uint32_t cache_mb;
  /* The most that the node sends to other phones; 0 turns sharing off. */
  uint32_t sharing_kbps;
};

/* The strings are valid during the visit. */
struct RidgecastStream {
  const char* name;
  const char* title;
  bool is_live;
  double duration_s;
};

/* Two seconds of verified video and sound. A session's segments, concatenated, are a fragmented MP4
 * file: the first one starts with the initialisation segment. */
struct RidgecastSegment {
  /* Valid until the next call on the session. */
  const uint8_t* data;
  size_t size;
  uint32_t number;
  uint32_t layer_count;
};

/* Returns the message of this thread's last RIDGECAST_ERROR. */
const char* ridgecast_get_error(void);

/* `config_path` names a ridgecastd.toml. `limits` may be null. */
enum RidgecastStatus ridgecast_start_node(const char* config_path,
                                          const struct RidgecastLimits* limits,
                                          struct RidgecastNode** node);
/* Call it after all other calls on `node` have returned and all its sessions are closed. */
void ridgecast_stop_node(struct RidgecastNode* node);

/* Visits the live feeds, then the clips, newest first, until `visit` returns false. */
enum RidgecastStatus ridgecast_list_streams(struct RidgecastNode* node, const char* prefix,
                                            bool (*visit)(const struct RidgecastStream*, void*),
                                            void* context);

/* Plays `name` in real time, with as many layers as the network admits. */
enum RidgecastStatus ridgecast_open_session(struct RidgecastNode* node, const char* name,
                                            struct RidgecastSession** session);
/* A session fails once 16 segments are waiting to be read. */
enum RidgecastStatus ridgecast_read_segment(struct RidgecastSession* session, uint32_t timeout_ms,
                                            struct RidgecastSegment* segment);
void ridgecast_close_session(struct RidgecastSession* session);

#ifdef __cplusplus
}
#endif
#endif
