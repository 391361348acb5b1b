// The sum over the workers as an area, above a heatmap with one row per worker.
class WorkerChart {
  constructor({ title, key, getCurrent, format, color }) {
    Object.assign(this, { key, getCurrent, format, color, workers: [] });
    this.summary = createElement("span", "muted");
    this.total = createElement("canvas", "total");
    this.heatmap = createElement("canvas", "heatmap");
    this.start = createElement("span", "");
    this.legend = createElement("div", "muted legend");
    this.element = createElement(
      "div", "card",
      createElement("div", "caption", createElement("h3", "", title), this.summary),
      this.total, this.heatmap,
      createElement("div", "caption muted", this.start, "now"),
      this.legend);
    this.heatmap.onmousemove = (event) => {
      this.pointer = { x: event.offsetX / this.heatmap.clientWidth, y: event.offsetY / this.heatmap.clientHeight };
      this.updateLegend();
    };
    this.heatmap.onmouseleave = () => {
      this.pointer = null;
      this.updateLegend();
    };
  }

  render(view, workers) {
    Object.assign(this, { view, workers, maximum: 0 });
    const totals = new Array(view.point_count).fill(0);
    for (const worker of workers) {
      worker[this.key].forEach((value, index) => {
        totals[index] += value;
        this.maximum = Math.max(this.maximum, value);
      });
    }
    const current = sumValues(workers, this.getCurrent);
    const peak = Math.max(current, ...totals);
    setText(this.summary, `now ${this.format(current)}, peak ${this.format(peak)}`);
    setText(this.start, `${formatDuration(view.point_count * view.point_seconds)} ago`);
    this.drawTotals(totals, peak);
    this.drawHeatmap();
    this.updateLegend();
  }

  drawTotals(totals, peak) {
    const width = (this.total.width = this.total.clientWidth * devicePixelRatio);
    const height = (this.total.height = this.total.clientHeight * devicePixelRatio);
    const context = this.total.getContext("2d");
    context.moveTo(0, height);
    totals.forEach((value, index) => {
      const y = height * (1 - value / (peak || 1));
      context.lineTo((width * index) / totals.length, y);
      context.lineTo((width * (index + 1)) / totals.length, y);
    });
    context.lineTo(width, height);
    context.fillStyle = `rgb(${this.color} / 55%)`;
    context.fill();
  }

  // With more workers than pixel rows, a row shows the maximum of its workers, so an outlier stays visible.
  drawHeatmap() {
    this.heatmap.style.height = `${Math.min(400, 16 * Math.max(1, this.workers.length))}px`;
    const width = (this.heatmap.width = Math.max(1, this.view.point_count));
    const height = (this.heatmap.height = Math.max(1, Math.min(this.workers.length, this.heatmap.clientHeight)));
    const image = new ImageData(width, height);
    const color = this.color.split(" ").map(Number);
    this.workers.forEach((worker, workerIndex) => {
      const row = Math.floor((workerIndex * height) / this.workers.length);
      worker[this.key].forEach((value, column) => {
        const offset = 4 * (row * width + column);
        image.data.set(color, offset);
        image.data[offset + 3] = Math.max(image.data[offset + 3], 12 + (243 * value) / (this.maximum || 1));
      });
    });
    this.heatmap.getContext("2d").putImageData(image, 0, 0);
  }

  updateLegend() {
    const worker = this.pointer && this.workers[Math.floor(this.pointer.y * this.workers.length)];
    if (!worker) {
      setText(this.legend, `One row per worker; darkest is ${this.format(this.maximum)}`);
      return;
    }
    const index = Math.floor(this.pointer.x * this.view.point_count);
    const age = formatDuration((this.view.point_count - 1 - index) * this.view.point_seconds);
    setText(this.legend, `${worker.status.name}: ${this.format(worker[this.key][index] ?? 0)}, ${age} ago`);
  }
}
