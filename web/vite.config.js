import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { gzipSync } from "node:zlib";

const resolvePath = (path) => fileURLToPath(new URL(path, import.meta.url));

const LICENSE_FILES = [
  "preact/LICENSE",
  "uqr/LICENSE",
  "ogv/dist/COPYING",
  "ogv/dist/COPYING-ogg.txt",
  "ogv/dist/COPYING-opus.txt",
  "ogv/dist/LICENSE-vpx.txt",
];

const bundleLicenses = {
  name: "bundle-licenses",
  generateBundle() {
    const sections = LICENSE_FILES.map(
      (file) => `== ${file} ==\n\n${readFileSync(resolvePath(`../node_modules/${file}`))}`,
    );
    this.emitFile({ type: "asset", fileName: "licenses.txt", source: sections.join("\n") });
  },
};

const emitServiceWorker = {
  name: "emit-service-worker",
  enforce: "post",
  generateBundle(_, bundle) {
    const assets = Object.keys(bundle).filter((file) => file.startsWith("assets/"));
    const paths = JSON.stringify(["/", ...assets.map((file) => `/${file}`)]);
    const hash = createHash("sha256").update(paths).update(bundle["index.html"].source);
    const source = [
      `const CACHE_NAME = "${hash.digest("hex")}";`,
      `const CACHED_PATHS = ${paths};`,
      readFileSync(resolvePath("src/attendee/service_worker.js")),
    ].join("\n");
    this.emitFile({ type: "asset", fileName: "service_worker.js", source });
  },
};

/** The gateway serves NAME.gz in place of NAME, so a pole never compresses anything. */
const precompressFiles = {
  name: "precompress-files",
  writeBundle({ dir }, bundle) {
    for (const path of Object.keys(bundle).map((file) => join(dir, file))) {
      writeFileSync(`${path}.gz`, gzipSync(readFileSync(path), { level: 9 }));
    }
  },
};

export default {
  plugins: [bundleLicenses, emitServiceWorker, precompressFiles],
  build: {
    assetsInlineLimit: 0,
    rollupOptions: {
      input: ["index.html", "operator.html", "poster.html", "404.html"].map(resolvePath),
    },
  },
};
