/** See web/plugins/compile_cpp.js. */
declare module "*.cpp" {
  export default function instantiateModule(): unknown;
}
