import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { compileCpp } from "./plugins/compile_cpp.js";
import { inlinePage } from "./plugins/inline_page.js";

const resolvePath = (path) => fileURLToPath(new URL(path, import.meta.url));

const LICENSE_FILES = [
  "preact/LICENSE",
  "nayuki-qr-code-generator/LICENSE",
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
    const hash = createHash("sha256").update(bundle["index.html"].source).digest("hex");
    const script = readFileSync(resolvePath("src/attendee/service_worker.js"));
    const source = `const CACHE_NAME = "${hash}";\n${script}`;
    this.emitFile({ type: "asset", fileName: "service_worker.js", source });
  },
};

/** The gateway serves NAME.gz in place of NAME, so a pole compresses no page. */
const precompressFiles = {
  name: "precompress-files",
  writeBundle({ dir }, bundle) {
    execFileSync("zopfli", ["--i5", ...Object.keys(bundle).map((file) => join(dir, file))]);
  },
};

/** The attendee's page shares no chunk with the others, so it has a build of its own. */
const attendeeConfig = {
  plugins: [compileCpp, inlinePage, emitServiceWorker, precompressFiles],
  build: {
    // The first with `aspect-ratio` and private methods. Emulating the latter would add 2 kB.
    target: ["chrome88", "firefox90", "safari15"],
    emptyOutDir: false,
    modulePreload: false,
    assetsInlineLimit: (path) => path.endsWith(".svg"),
    rollupOptions: { input: resolvePath("index.html") },
  },
};

const crewConfig = {
  plugins: [compileCpp, bundleLicenses, precompressFiles],
  build: {
    assetsInlineLimit: 0,
    rollupOptions: {
      input: ["operator.html", "crew.html", "screen.html", "poster.html", "404.html"].map(
        resolvePath,
      ),
    },
  },
};

export default ({ mode }) => (mode === "attendee" ? attendeeConfig : crewConfig);
