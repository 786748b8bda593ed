// One plot of the last few minutes. Its legend gives the latest values, or those under the pointer.

import { make } from "./parts.js";

const [LEFT, RIGHT, TOP, BOTTOM] = [58, 4, 8, 20];
const TONES = ["first", "second", "third", "fourth"];

function shape(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return element;
}

// Each scale gives its ticks, and where between 0 and 1 a value lies.
export const linear = base => values => {
  const most = Math.max(4, ...values);
  const unit = base ** Math.floor(Math.log(most) / Math.log(base));
  const power = unit * 10 ** Math.floor(Math.log10(most / unit / 4));
  const step = [1, 2, 5, 10].map(factor => factor * power).find(step => 4 * step >= most);
  const steps = Math.ceil(most / step);
  return { ticks: Array.from({ length: steps + 1 }, (_, at) => at * step), place: value => value / (steps * step) };
};

// A failover is a thousand times a write, and would flatten a linear plot for minutes.
export function logarithmic(values) {
  const powers = (values.length ? values : [500]).map(value => Math.log10(Math.max(value, 1)));
  const low = Math.floor(Math.min(...powers));
  const span = Math.max(1, Math.ceil(Math.max(...powers)) - low);
  return {
    ticks: Array.from({ length: span + 1 }, (_, at) => 10 ** (low + at)),
    place: value => (Math.log10(Math.max(value, 1)) - low) / span,
  };
}

// `series` maps each name to a function from a sample to its value, which may be null.
export function plot(figure, scale, format, series) {
  const [svg, caption] = [figure.appendChild(shape("svg", { role: "img" })), figure.firstElementChild];
  svg.setAttribute("aria-label", `${caption.textContent} over the last minutes`);
  let [history, pointer] = [[], null];

  function draw() {
    const { width, height } = svg.getBoundingClientRect();
    const end = history.at(-1)?.unix_millis ?? 0;
    const age = sample => (end - sample.unix_millis) / 1000;
    const span = [30, 60, 120].find(span => !history.length || age(history[0]) <= span) ?? 300;
    const shown = history.filter(sample => age(sample) <= span);
    const readers = Object.values(series);
    const { ticks, place } = scale(readers.flatMap(read => shown.map(read)).filter(value => value != null));
    const x = seconds => LEFT + (width - LEFT - RIGHT) * (1 - seconds / span);
    const y = value => TOP + (height - TOP - BOTTOM) * (1 - place(value));

    const shapes = ticks.flatMap(tick => [
      shape("line", { x1: LEFT, x2: width - RIGHT, y1: y(tick), y2: y(tick) }),
      shape("text", { x: LEFT - 7, y: y(tick) + 4, "text-anchor": "end" }, format(tick)),
    ]);
    for (const [seconds, anchor] of [[span, "start"], [span / 2, "middle"], [0, "end"]]) {
      const label = seconds ? `${seconds} s ago` : "now";
      shapes.push(shape("text", { x: x(seconds), y: height - 3, "text-anchor": anchor }, label));
    }
    readers.forEach((read, at) => {
      const runs = [[]];
      for (const sample of shown) {
        if (read(sample) == null) runs.push([]);
        else runs.at(-1).push([x(age(sample)), y(read(sample))]);
      }
      for (const run of runs.filter(run => run.length)) {
        const [line, floor] = [`M${run.join("L")}h0`, height - BOTTOM];
        shapes.push(shape("path", { class: `area ${TONES[at]}`, d: `${line}V${floor}H${run[0][0]}` }));
        shapes.push(shape("path", { class: `trace ${TONES[at]}`, d: line }));
      }
    });
    const pointed = pointer == null ? null : shown.find(sample => x(age(sample)) >= pointer);
    if (pointed) {
      const at = x(age(pointed));
      shapes.push(shape("line", { class: "cursor", x1: at, x2: at, y1: TOP, y2: height - BOTTOM }));
    }
    svg.replaceChildren(...shapes);

    const sample = pointed ?? shown.at(-1);
    const legend = Object.entries(series).map(([name, read], at) =>
      make("span", `faint dot ${TONES[at]}`, `${name} `, make("b", "", sample ? format(read(sample)) : "–")));
    caption.replaceChildren(caption.firstElementChild, ...legend);
  }

  svg.onpointermove = event => { pointer = event.clientX - svg.getBoundingClientRect().left; draw(); };
  svg.onpointerleave = () => { pointer = null; draw(); };
  return samples => { history = samples; draw(); };
}
